# B902: After a revocation, a settled request's retry was unknown

**Found by.** Two models that tested payments and readers, and had not written them.

**Symptom.** A stored request that had settled got `unknown` with `conflict` once its payee had revoked its reading key.

**Cause.** The client encrypts such a request again under the same id, and then took the id's other digest for a foreign request.

**Fix.** After a conflict it looks the id up. It accepts that execution if the operations differ only in their encryption, which it checks with the bank's tag keys. A lookup by content could find an earlier payment instead.

**Cost.** One lookup for each conflict of a referenced payment.

**Test.** `test_stored_requests_get_their_first_receipts_after_a_revocation`.
