# B1081 to B1084: archives of two chains, and lost inherited segments

**Found by** a model that tested these fixes and had not written them.

## B1081: the upgrade stops archives that join two chains (open)

**Symptom.** Under 0.5.0 a consortium continued from old copies and kept its archives. After the upgrade and a scrub all four were unavailable, also for the real blocks after the abandoned ones. The files stayed intact.

**Cause.** The fix of B1050 records one diverged height, and withdraws the whole archive. The archive cannot tell where the abandoned chain begins. That fix stays, since without it `find-payment` denies settled payments.

**Meanwhile.** New archives with copies of the real segments, from below and above the abandoned ones, serve the later payments again.

**Test.** `joined_archive_attests_the_continued_chain`, expected to fail. No fix was tried.

## B1082: a lost inherited segment was not repaired (partly fixed)

**Symptom.** An archive lost all files of a segment that 0.5.0 had stored below a gap and a key change. It stayed `missing`, although three peers had it.

**Cause.** The fix of B1051 repaired such a segment only from its own footers.

**Fix.** If nothing proves the lost heights, and they and the next own segment are inherited, that segment's parent digest selects the peers' blocks. They stay inherited, so they prove no other block.

**Limits.** The last segment below a gap has no child, and still is not repaired. The same holds if all three files remain with damaged footers, or if the lost heights exceed the largest segment.

**Tests.** `lost_inherited_segment_is_repaired_only_with_the_ancestors_of_its_child`, and `lost_inherited_segment_without_a_child_is_repaired`, expected to fail.

## B1083: a statement of an abandoned chain was `verified`

**Symptom.** `rebuild-statement` and `verify-statement` replayed an archive that was recorded as diverged.

**Cause.** Only `find-payment` checked that record.

**Fix.** `--home` omits a diverged archive, and a replay refuses one that `--archive` names. The cost is one read of `inventory.json`.

**Test.** `test_search_ignores_the_archive_of_an_abandoned_chain`.

## B1084: a joined archive is complete after the upgrade (open)

**Symptom.** `find-payment` denies a settled payment until the scrub or `restore --verify` reaches the end of the abandoned chain.

**Cause.** The heights of an inventory of 0.5.0 after the last key change count as proven, and only an inspection compares adjacent segments. A comparison at the start would make B1081 immediate.

**Test.** `joined_archive_proves_no_abandoned_block_after_the_upgrade`, expected to fail. No fix was tried.
