# B834: A search that lagged or was incomplete caused a final `RJCT`

- **Found by** models that tested the gateway, its public interfaces and the readers, and had not written them.
- **Symptom:** With no fault, a third of prompt returns got a recorded `NOOR`, and most payments to a new BIC `RC01`. Returns and recalls were also rejected for a `TxId` beside a UETR, a pruned reservation, an archived original and unconverted history.
- **Cause:** f + 1 refusals of a search counted as absence, although correct replicas lag and a search covers only the retained history. The directory was read again after the delivery, but from the same lagging replicas.
- **Fix:** A return without its credit gets its own recorded result, or else an unrecorded `PDNG`. A position is read through `RowReceipt`, which reaches the archives.
  Before it records a rejection, the gateway parses the message again under settings that it read 5 s after the delivery. That is the bound for an idle replica; a busy one has 3 s.
- **Cost:** A recorded rejection takes 5 s, during which the message's other transactions proceed. A return of a credit that never existed stays `PDNG`.
- **Test:** `test_a_return_whose_credit_is_not_found_can_settle_later`, `test_a_new_agent_is_not_rejected_under_an_outdated_directory`, `test_a_search_by_a_transaction_id_denies_no_payment_with_a_uetr`.
