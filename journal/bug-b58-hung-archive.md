# B58: a hung archive was not reported, and blocked SIGTERM

- **Found by:** A model that tried faults from other systems' public reports.
- **Symptom:** Pruning stopped silently, queries of recent blocks failed over, and the process outlived SIGTERM.
- **Cause:** Jobs called the volume on the shared workers, only a returned error set the flag, and the exit joined every thread.
- **Fix:** Jobs reach the archive through four threads of its own, with a timeout of 10 s. A probe finds a hang while idle. Further calls
  then fail at once, the status shows it, and the exit does not wait.
- **Cost:** Two thread switches for each archive read. Jobs can wait during the first 10 s of a hang. A start still waits for the volume.
- **Tests:** `a_hung_archive_is_reported_and_blocks_neither_reads_nor_the_shutdown`.

One case remains, inferred from a single test failure and not reproduced: if one file hangs only a background thread, nothing reports it, and the shutdown waits.
