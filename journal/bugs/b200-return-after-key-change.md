# B200: A pacs.004 was refused after a replacement of replica keys

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** A terminal that had not stored the key change got `invalid_signature` for returns that named a later credit in `OrgnlClrSysRef`. With a read-only genesis directory, so did every rerun.
- **Cause:** The reader took the committee before its first query, which brings the change. It then paired the new key's signature with the retired key.
- **Fix:** It takes the committee after it has verified the credit.
- **Cost:** None.
- **Test:** `test_a_return_proves_a_credit_that_a_new_replica_key_signed`.
