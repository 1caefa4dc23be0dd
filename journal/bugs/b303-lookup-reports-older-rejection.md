# B303: a lookup reported an older rejection for a settled reference

**Found by** a model that tested payments on real processes.

**Symptom.** A final rejection was repeated in over 256 blocks, and the reference settled later. Once that record had expired, `lookup --reference` said `rejected`.

**Cause.** The search read the oldest 256 blocks with the reference, and returned the latest verdict among those.

**Fix.** A lookup reads the newest blocks first. The search for an expired payment, which reads the oldest first, no longer returns an undated rejection if it reaches the limit.

**Test.** `test_a_lookup_finds_the_settlement_after_many_repeats_of_an_older_rejection`.
