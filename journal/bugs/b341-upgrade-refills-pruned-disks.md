# B341: an upgrade fills the disks of members that pruned

**Found by** a model that tested upgrades and had not written them.

**Symptom.** Four members of 0.4.0 had pruned and archived about 150 MB of remittances, on data volumes of 150 MB. After the upgrade they started their archives and agreed on a
retention of 600 s. Within 20 s, and nearly idle, each volume held 135 to 145 MB, in 2 of 2 runs. A file of 3,000 payments then did not finish.

**Cause.** The watermark begins at 1, so the repair copies every old block back. The chain state has no times of old segments, so they expire one retention after the upgrade.
The repair stops at twice the reserve, but it checks that only between segments, which at this scale were larger than the reserve.

**Remedy.** With `--first-retained-old-height`, the volumes held 7 MB and all payments settled. On full disks, the same proposal restored payments within 9 s. No page had named
the option. The upgrade steps and the error for `storage.retention_bytes` now do.

**Fix.** An option is no safe default. A store now starts with the watermark that the earlier release had reached, so it reports no gap below it, and reads those blocks from the archive.
They count as gaps of the archive, so the margin stays true. At most 255 blocks are copied back, to complete the first old segment.

**Test.** `blocks_that_an_earlier_release_pruned_are_required_only_of_the_archive`.
