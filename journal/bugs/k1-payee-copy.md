# K1: payers' and payees' copies repaired nothing

**Found.** The authors knew it, and a model that had not written the code reproduced it. Only the payee had a remittance, and its
holders stayed `missing_payloads`.

**Cause.** Peers served only forms of batches.

**Fix.** A retry names the single requests that it lacks, and peers send those that they store. The member verifies and stores
them, and its next scan assembles the share, which must match the batch's header.

**Cost and limits.** Such a share is stored twice. A batch with an inconsistently encoded request cannot be assembled, although
its other requests are served.

**Tests.** `test_two_short_retentions_do_not_endanger_what_the_others_retain`.
