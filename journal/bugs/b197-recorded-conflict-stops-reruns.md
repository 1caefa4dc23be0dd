# B197: An unknown transaction under a recorded conflict stopped every rerun

- **Found by** a model that read the code as a tester, and reproduced by the model that fixed it.
- **Symptom:** The payment that held a UETR had expired, but a conflict with it was still recorded. Once a request for that UETR had timed out, each rerun stopped with PDNG, and renewed the record.
- **Cause:** The run took that `reference_conflict` for a payment that was newer than its query.
- **Fix:** The plan reads the record (B187), and renews nothing. It first rejected such a transaction. Since B230 it stops and names the cause, because the expired payment may have been this one.
- **Cost:** That of B187.
- **Test:** `deliveries::a_recorded_conflict_decides_an_unknown_transaction_only_beside_its_payment`, and `a_rerun_after_a_timeout_does_not_renew_a_recorded_conflict`.
