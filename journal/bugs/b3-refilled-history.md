# B3: a restart forgot fetched history

**Found.** By a model that tested storage and had not written it. Four disks were replaced in turn and passed their audits. After
a restart of all, no replica had the blocks of 50 credits.

**Cause.** Fetched blocks counted as stored at once, but only the next snapshot recorded them in the manifest, and an idle cluster
rarely takes one.

**Fix.** Each fill job syncs its blocks and their slots and saves the manifest. Until then they count as absent, also for the
fault margin.

**Cost and limits.** One save of the manifest for each fill job.

**Tests.** `filled_blocks_survive_a_restart_without_a_snapshot`.
