# B805: the only archive was lost at a margin of 1

**Found by** a model that checked the known issues on real processes.

**Symptom.** Under `--waive-archives`, one member archived the pruned blocks. Its disk was replaced at a margin of 1, and 100 of 100 credits were gone.

**Cause.** The margin counted only the blocks that a quorum had attested.

**Fix.** If a member's archive has a block that was pruned without that quorum, its own margin is at most the count of other healthy members that have attested. Their archives fetch every block that a peer has.
The other members' margins stay, since otherwise one member could lower them for good by running an archive.

**Cost and limits.** That member shows a margin of 0 until a second one runs an archive. The ledger does not record who has a waived block, so an archive that has attested and is still fetching it counts too early.

**Test.** `test_only_archive_of_waived_blocks_has_no_margin`. `test_archive_that_is_still_fetching_waived_blocks_adds_no_margin` is expected to fail.
