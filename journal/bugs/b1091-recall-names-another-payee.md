# B1091: A recall that names another payee gets no final status

- **Found by** the model that led these fixes, in a run of three hubs under faults.
- **Symptom:** A camt.056 whose `Assgne` and `CdtrAgt` are not the bank that was paid stays `PDNG NOOR`. The run, which passes on 0.5.0, expects its delivery.
- **Cause:** The search for an original now matches the payee's bank, so that a reused reference selects no other payment. A failed search can lag, so it is never final.
- **Fix:** After a mismatch, a camt.056 is compared again without its payee. It goes to the bank that was paid, as under 0.5.0, if a UETR identifies the payment, or a `TxId` with its position or its date. Another date, before today, shows a reused id, so that recall goes to the bank that it names, like any whose original is gone.
  Ignoring the payee in every case would show the recall of an earlier payment to the payee of a later one.
- **Cost:** Up to three more reads for such a recall. A `TxId` without a date or a position stays `PDNG` beside another payee, with a text that names the three corrections: it can mean either payment, and a search by name yields no `RJCT`.
- **Two ways to a final status,** which we traced in the code and did not build. Delivery to the named bank gives `ACTC` for a recall that the paid bank never gets.
  A recorded rejection gives `RJCT` after `ACTC` to a late repeat, once its `TxId` is used again and its claim is pruned. Both replace a `PDNG` that the hub can correct by a wrong answer.
- **Test:** `test_a_recall_that_names_another_payee_goes_to_the_bank_that_was_paid`. `test_a_recall_with_only_a_transaction_id_and_another_payee_gets_a_final_status` is expected to fail.
