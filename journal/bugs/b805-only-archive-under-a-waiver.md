# B805: the only archive was lost at a margin of 1

**Found by** a model that checked the known issues on real processes.

**Symptom.** Under `--waive-archives`, one member archived the pruned blocks. Its disk was replaced at a margin of 1, and 100 of 100 credits were gone.

**Cause.** The margin counted only the blocks that a quorum had attested.

**Fix.** If a member's archive has a block that was pruned without that quorum, its own margin is at most the count of other healthy members that have attested. Their archives fetch every block that a peer has.
The other members' margins stay, since otherwise one member could lower them for good by running an archive.

**An archive that was still fetching** counted too early, since the ledger does not record who has a waived block. Under rules version 6, a member with such blocks now tells its peers twice a second which heights its archive has.
A peer counts only while its latest claim covers all waived heights of the own archive. Release 0.5.0 cannot decode that message, so rules version 5 keeps the old count.

**Cost and limits.** That member shows a margin of 0 until a second archive has its blocks. The claims are not verified: a member that lies is one of the f faults.

**Tests.** `test_only_archive_of_waived_blocks_has_no_margin`, and `test_archive_that_is_still_fetching_waived_blocks_adds_no_margin`, which fails without the claims. Its case of rules version 5 is expected to fail.
