# B1572: the upgrade step for `partial` batches succeeded without storing them

**Found by** a model that tested the operator's tools and had not written them.

**Symptom.** Banks ran `archive restore --verify` while the three archives with a pruned `partial` batch were down. It exited with 0, and the later loss of those three destroyed a remittance at a margin of 3.

**Cause.** The fix of B1010 kept the segments that lack such payloads only in memory, and reported nothing.

**Fix.** The inventory records their heights, so the archive keeps asking after a restart. `restore --verify` exits with 5 while any remain, unless all other members' archives have answered.

**Cost and limits.** If an earlier release deleted all copies and a member has no archive, that command always exits with 5. The fault margin ignores these payloads, since they may exist nowhere.

**Test.** `partial_batch_is_attested_only_in_its_full_form`.
