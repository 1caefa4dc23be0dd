# B1081 to B1084: archives of two chains, and lost inherited segments

**Found by** a model that tested these fixes and had not written them.

## B1081: the upgrade stopped archives that join two chains

**Symptom.** Under 0.5.0 a consortium continued from old copies and kept its archives. After the upgrade and a scrub all four were unavailable, also for the real blocks after the abandoned ones. The files stayed intact.

**Cause.** The fixes of B1011 and B1050 recorded one diverged height, and withdrew the whole archive.

**Fix.** A difference now disputes only the heights from the last matching peak of the later block up to that difference. A certificate proves nothing there, so they fall under the rule for retired keys: a later block proves a segment,
or refutes it, and the repair replaces it from the data directory or from peers. The replaced files stay in `damaged/`. Until then a disputed segment reads as a gap for peers and the offline commands. The replica answers `busy`, since the block may be real, unless `start_height` is above it.

**Rejected.** Failing a peer's reads too: it would drop the whole archive from its pass. Accepting what f + 1 archives have: all of them may have the abandoned blocks.

**Cost.** If no member has the ledger's blocks, the fault margin falls and pruning waits until a quorum excludes them. That is true, since 0.5.0 pruned them without a copy. The inventory has two new fields, which 0.5.0 ignores.

**What cannot be fixed.** The real blocks between the last matching peak and the fork are disputed too. Take two histories that fork at different heights of that range, and have the same archived abandoned chain. The continued blocks up to
the joint are gone, and later blocks commit to that range only by hashes that include them. So the archive cannot tell the histories apart, and serving one of those blocks would be wrong in one of them. Only the operator knows the copies' last block, and can restore the earlier segments.
A second reader found one exception: a later block names each bank's last row, which bounds the fork from below if a bank has had none since. Every close of a day gives all banks a row, so that was not built.
A further model that had not written the argument accepts it. A header names no continuation, and the positions in the ledger's records last one lifetime and prove no other entry of their block. The blocks stay stored, and the answer is `busy`, so nothing is lost or answered wrongly.

**Tests.** `forks::*` in the archive's tests, and `test_search_ignores_the_archive_of_an_abandoned_chain`. `joined_archive_serves_the_real_blocks_that_no_peak_proves` is expected to fail.

## B1082: a lost inherited segment was not repaired

**Symptom.** An archive lost all files of a segment that 0.5.0 had stored below a gap and a key change. It stayed `missing`, although three peers had it.

**Cause.** The fix of B1051 repaired such a segment only from its own footers.

**Fix.** If nothing proves the lost heights, and they and the next own segment are inherited, that segment's parent digest selects the peers' blocks. They stay inherited, so they prove no other block.

Without a child, or with damaged footers, the header that [f + 1 peers have](b830-retired-key-forges-archive.md#below-a-gap) selects them.

**Tests.** `lost_inherited_segment_is_repaired_only_with_the_ancestors_of_its_child`, and `inherited_segment_without_a_child_is_repaired_after_the_loss_of_its_files_or_footers`.

## B1083: a statement of an abandoned chain was `verified`

**Symptom.** `rebuild-statement` and `verify-statement` replayed an archive that was recorded as diverged.

**Cause.** Only `find-payment` checked that record.

**Fix.** Every offline command but `audit` reads the archive without its disputed segments.

**Test.** `test_search_ignores_the_archive_of_an_abandoned_chain`.

## B1084: a joined archive was complete after the upgrade

**Symptom.** `find-payment` denied a settled payment until the scrub or `restore --verify` reached the end of the abandoned chain.

**Cause.** The heights of an inventory of 0.5.0 after the last key change counted as proven, and only an inspection compared adjacent segments.

**Fix.** The inventory records down to which height the segments have been compared. The process compares the rest at its start, from the top, and neither attests nor serves them until then. An offline command compares that rest itself, and the archive with the first retained block.

**Cost.** About three reads of each segment, on 16 threads: once after the upgrade or the loss of the inventory, and in each offline command until then. For a copy of an archive of 0.5.0 that no process runs, that is every command.

**Tests.** `joined_archive_supplies_no_abandoned_block_before_its_first_check`, and the test of B1081 on real processes.
