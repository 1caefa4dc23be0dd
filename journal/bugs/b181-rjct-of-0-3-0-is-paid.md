# B181: A rerun paid what 0.3.0 had reported as RJCT

- **Found by** a model that tested the fix of K8 and had not written it.
- **Symptom:** Results of 0.3.0 had `bank_suspended`, and the pacs.002 RJCT. A rerun paid the transaction.
- **Cause:** That code, `not_authorized` and `reference_table_full` now give PDNG and are retried. The reader applied this to the results of 0.3.0 too.
- **Fix:** A transaction's rejection is final, whatever its code, if its request has the nonce tag `idem`, which only 0.3.0 used for messages.
- **Cost:** Such a transaction needs a new UETR.
- **Test:** `deliveries::every_rejection_that_release_0_3_0_reported_is_final`, on results that 0.3.0 wrote.
