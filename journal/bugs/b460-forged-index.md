# B460: a forged index hid a payment from `find-payment`

**Found by** a model that read the code.

**Symptom.** In a copy of an archive whose indexes list nothing and have valid checksums, `find-payment` answered `not_found` for a settled reference.

**Cause.** No certificate covers an index, or the times in a segment's table. The search also did not compare a block's height with the one that it had asked for.

**Fix.** The indexes count only in a home with a member's current key, and with that home's archive: its own programs computed them. Elsewhere, a search without a match
verifies every block of the period. The blocks on both sides of a period of days are always verified.

**Rejected.** A commitment to each index in a header would put the sorting of a segment's keys into execution, and fix the index format in the rules.

**Test.** `a_payment_is_found_by_its_reference_after_a_restart_and_in_the_archive`.
