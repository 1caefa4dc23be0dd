# B58: a hung archive was not reported, and blocked SIGTERM

- **Found by:** A model that tried faults from other systems' public reports.
- **Symptom:** Pruning stopped silently, queries of recent blocks failed over, and the process outlived SIGTERM.
- **Cause:** Jobs called the volume on the shared workers, only a returned error set the flag, and the exit joined every thread.
- **Fix:** Jobs reach the archive through four threads of its own, with a timeout of 10 s. A probe finds a hang while idle. Further calls
  then fail at once, the status shows it, and the exit does not wait.
- **Cost:** Two thread switches for each archive read. Jobs can wait during the first 10 s of a hang. A start still waits for the volume.
- **Tests:** `a_hung_archive_is_reported_and_blocks_neither_reads_nor_the_shutdown`, `a_file_that_hangs_only_the_scrub_is_reported_and_does_not_block_the_shutdown`.

The probe reads only the marker, so a single file could still hang a background thread unnoticed. Those threads now register their calls too: a read with the
same timeout, and the update of a bucket with 60 s. A volume that needs longer for one bucket counts as unavailable until that update ends.
