# B1091: A recall that names another payee gets no final status

- **Found by** the model that led these fixes, in a run of three hubs under faults.
- **Symptom:** A camt.056 whose `Assgne` and `CdtrAgt` are not the bank that was paid stays `PDNG NOOR`. The run, which passes on 0.5.0, expects its delivery.
- **Cause:** The search for an original now matches the payee's bank, so that a reused reference selects no other payment. A failed search can lag, so it is never final.
- **Open.** No fix is tried yet. Ignoring the payee after a failed search could send the recall to another bank than the intended one, if the intended payment is pruned and its reference was reused.
- **Test:** `test_a_recall_that_names_another_payee_gets_a_final_status` is expected to fail.
