# B2801: a second archive hid the loss of coded remittances

**Found by** a model that tested the operator's tools and had not written them.

**Symptom.** Under `--waive-archives` and `coded`, two members ran archives. One host was replaced at a margin of 1, and 50 of 50 remittances of its bank were gone.

**Cause.** The fix of B805 counted each other archive as a whole copy, but it has one shard.

**Fix.** The margin counts the archives beyond those that decode a remittance, unless the policy and the current epoch both have `full` replication.

**Cost and limits.** The state does not record the mode of pruned blocks. So a policy that may code gets the lower margin even if it never did.

A `full` policy that a quorum had once pinned to `coded` still got the higher one. The archive now records in its inventory that it has verified a coded batch, and its replica asks for that. An inventory of 0.5.0 gains the record at the next scrub.

**Test.** `test_only_archive_of_waived_blocks_has_no_margin` under `coded`, and `test_second_shard_of_waived_blocks_adds_no_margin_after_a_pin`, which fails without that record. `test_oldest_block_of_a_restored_member_follows_its_lost_remittances` had waited for the false margin, and now expects 0.
