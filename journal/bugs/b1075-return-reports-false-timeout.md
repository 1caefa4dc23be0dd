# B1075: A return reported a timeout that had not passed

- **Found by** a model that tested these fixes and had not written them.
- **Symptom:** After 0.5.0 had paid another bank's return with the same `MsgId` and `OrgnlTxId`, a return without `RtrId` got "too few replicas answered" at once.
- **Cause:** To compare content tags, the return was signed without its remittance. That always failed, and the error counted as an unknown result.
- **Fix:** The comparison is removed, and the status is `PDNG` with `content_not_comparable`. `RJCT` would be wrong, since a copy with the position settles.
- **Cost:** The hub must add the position or an `RtrId`.
- **Test:** `test_a_return_whose_reference_another_credits_return_has_reports_no_timeout`.
