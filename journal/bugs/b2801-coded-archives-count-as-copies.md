# B2801: a second archive hid the loss of coded remittances

**Found by** a model that tested the operator's tools and had not written them.

**Symptom.** Under `--waive-archives` and `coded`, two members ran archives. One host was replaced at a margin of 1, and 50 of 50 remittances of its bank were gone.

**Cause.** The fix of B805 counted each other archive as a whole copy, but it has one shard.

**Fix.** The margin counts the archives beyond those that decode a remittance, unless the policy and the current epoch both have `full` replication.

**Cost and limits.** The state does not record the mode of pruned blocks. So a policy that may code gets the lower margin even if it never did, and a `full` policy that a quorum once pinned to `coded` gets the higher one.

**Test.** `test_only_archive_of_waived_blocks_has_no_margin` under `coded`. `test_oldest_block_of_a_restored_member_follows_its_lost_remittances` had waited for the false margin, and now expects 0.
