# B341: an upgrade fills the disks of members that pruned (open)

**Found by** a model that tested upgrades and had not written them.

**Symptom.** Four members of 0.4.0 had pruned and archived about 150 MB of remittances, on data volumes of 150 MB. After the upgrade they started their archives and agreed on a
retention of 600 s. Within 20 s, and nearly idle, each volume held 135 to 145 MB, in 2 of 2 runs. A file of 3,000 payments then did not finish.

**Cause.** The watermark begins at 1, so the repair copies every old block back. The chain state has no times of old segments, so they expire one retention after the upgrade.
The repair stops at twice the reserve, but it checks that only between segments, which at this scale were larger than the reserve.

**Remedy.** With `--first-retained-old-height`, the volumes held 7 MB and all payments settled. On full disks, the same proposal restored payments within 9 s. No page had named
the option. The upgrade steps and the error for `storage.retention_bytes` now do.

**Not fixed.** The default is still unsafe. A member whose archive is imported long before a quorum's, or whose peer never pruned, should also fill its disk in the meantime; that was not run.
A fix would exempt old blocks that the own archive holds from the repair, and read them from there above the watermark too.
