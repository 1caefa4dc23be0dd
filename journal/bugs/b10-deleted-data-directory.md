# B10: a replica voted into a deleted log

- **Found by:** A model that tried faults from other systems' public reports.
- **Symptom:** 40 s after the deletion of `data/`, the replica was ready and its votes counted.
- **Cause:** Writes and syncs of an unlinked file succeed.
- **Fix:** After each sync the log checks that its path still names the open file. Another thread checks the lock file and the active
  segment every 100 ms. Either stops the replica.
- **Cost:** Two `stat` calls for each sync.
- **Tests:** `a_deleted_log_reports_no_record_as_synced`, `an_idle_log_stops_when_its_directory_is_replaced`.
