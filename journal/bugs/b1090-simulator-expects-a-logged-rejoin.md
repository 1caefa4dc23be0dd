# B1090: The simulator expected a rejoin in the log that the marker stores

- **Found by** the model that led these fixes, in a sweep of 1,500 seeds.
- **Symptom:** 12 seeds failed with "recovered the outdated None".
- **Cause:** Since B893, the marker alone stores a rejoin until the log advances. The check of a recovery looked only at the log.
- **Fix:** The check is corrected, not the system. It accepts a missing rejoin record only if that recovery reports a loss, which starts the same rejoin. It expects that rejoin of the next recovery too. A missing end of a rejoin still fails it.
- **Review:** A model that had not written the check found that a log which advances without the record passed while the marker was still ahead of it. The check now accepts the missing record only if the log has no later block, snapshot or vote than at the previous recovery.
  `log_that_advances_without_its_rejoin_fails_the_check` shows that.
- **Test:** `seeds_that_once_failed_pass`, with the plan of seed 6100114, which fails with the earlier check.
