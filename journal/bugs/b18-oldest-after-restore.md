# B18: `--start oldest` began in a gap

**Found.** By a model that tested custody and had not written it. After a restore in a cluster that prunes, `feed --start oldest`
exited with 4.

**Cause.** A new directory's oldest height is 1, which nobody could supply.

**Fix.** The replica skips a leading gap that no peer fills. We rejected starting at the first stored height: during a restore
that would silently omit rows that are about to arrive.

**Cost and limits.** A gap in the middle still stops a feed, as promised.

**Tests.** `test_history_that_all_have_pruned_is_owed_by_nobody`.
