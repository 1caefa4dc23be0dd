# B1030: A return without `RtrId` got `RJCT`, and was paid later

- **Found by** a model that tested these fixes and had not written them.
- **Symptom:** A return to an unknown BIC got `AM05` because another bank's return held its reference, and settled once the BIC was added. The second part of a return got `AM05` while the first was pending, and settled when it was delivered alone.
- **Cause:** Since B813 the credit and the claims select the reference of such a return, but a rejection used only the one that its bytes derive. The second part was rejected without any record.
- **Fix:** A fault that depends on the ledger's state gives such a return `PDNG`, unless the ledger has its result. Parts with different content are both attempted, and the claim decides between them. Only an equal second transaction is rejected without the ledger.
- **Cost:** Such a return with an unknown agent or a wrong position stays `PDNG`. Either part may win the claim, and the other is `PDNG` until that one is recorded, or permanently if their amounts are equal.
- **Test:** `test_a_return_without_an_id_gets_no_rejection_that_the_directory_can_change` and `test_the_second_part_of_a_return_is_rejected_only_after_the_first_has_settled`.
