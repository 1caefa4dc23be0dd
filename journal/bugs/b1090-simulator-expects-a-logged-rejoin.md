# B1090: The simulator expected a rejoin in the log that the marker stores

- **Found by** the model that led these fixes, in a sweep of 1,500 seeds.
- **Symptom:** 12 seeds failed with "recovered the outdated None".
- **Cause:** Since B893, the marker alone stores a rejoin until the log advances. The check of a recovery looked only at the log.
- **Fix:** The check is corrected, not the system. It accepts a missing rejoin record only if that recovery reports a loss, which starts the same rejoin. It expects that rejoin of the next recovery too. A missing end of a rejoin still fails it.
- **Review:** A model that had not written the check found that a log which advances without the record passed while the marker was still ahead of it. The check now accepts the missing record only if the log has no later block, snapshot or vote than at the previous recovery.
  `log_that_advances_without_its_rejoin_fails_the_check` shows that.
- **Second review:** Another model compared that check with the log's `LogProgress` and its deferred record, and found them equal. But if the old log held the end of an earlier rejoin, the next recovery was not required to continue the new one.
  It now is, which `rejoin_that_only_the_marker_stores_is_expected_also_after_an_earlier_rejoin` shows. That test failed before.
- **Test:** The plan `marker-stores-the-rejoin`, of seed 6100114, which fails with the earlier check.
