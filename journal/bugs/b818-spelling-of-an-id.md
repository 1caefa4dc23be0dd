# B818: A `TxId` in another spelling paid again, or got `RJCT`

- **Found by** a model that tested the open leads, and had not written the code.
- **Symptom:** `INV  17` was paid after `INV 17`. A repeat in NFD, or with a line break, got `RJCT FF01` although it had settled.
- **Cause:** The reference keeps the id's spelling, while the content tag ignores white space and Unicode forms.
- **Fix:** Normalising would change references. An id with other than single spaces and NFKC is looked up in its own spelling, the normal one and the unwrapped one, and gets a copy's result.
  If all are unused, the gateway records a rejection under each, and a file is refused.
- **Other spaces:** An id has exponentially many spellings, so the first one with spaces is recorded before its payment: in a rejected payment under a hash of the id without spaces, whose amount is the mask of the spaces.
  Each id reads that claim, the id without spaces, and the id with doubled spaces. Equal content there makes it `PDNG`, not `ACSC`, since `1 23` and `123` can be two payments.
  A record under the id without spaces would have given another payment `AM05`. A key that hashes the content would let every member confirm a guess of it.
- **Cost:** Irregular ids no longer pay. Every transaction with a `TxId` or an `RtrId` as its reference needs one batched query first, an instant one too. One with spaces takes a second request and record.
  If that claim is pruned before it expires, other spellings stay `PDNG` with any content. We did not measure these.
- **A regression:** A late return has a status under every reference, which we first took for a copy. `test_a_late_return_with_a_space_in_its_id_is_rejected` showed that.
- **Still open:** The claim names one spelling, so the second of two different payments with such ids is protected only against an added space. A copy without spaces can race with one that has them, and today's dropped records are not searched for.
  A terminal of 0.5.0 makes no claim, so what it paid is found only without spaces, or with one or all of them doubled.
- **Test:** `test_another_spelling_of_an_id_neither_pays_again_nor_is_rejected`, `test_a_file_pays_no_other_spelling_of_an_id` and `test_an_id_with_an_added_space_does_not_pay_again`.
  `test_an_id_that_has_lost_or_moved_a_space_does_not_pay_again` and `test_concurrent_spellings_with_spaces_pay_once` fail without the claim. `test_an_id_that_has_lost_its_space_does_not_pay_again_beside_a_third_spelling` is expected to fail.
