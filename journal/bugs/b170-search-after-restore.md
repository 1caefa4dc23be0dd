# B170: `find-payment` denies a payment on a restored member

**Found by** a model that tested the operator's tools and had not written them, by reading.

**Symptom.** With a restored archive and an empty data directory, `find-payment` would exit with 3 for a payment after the archive's last block.
The storage test shows what the reader returned; the command was not run on that state.

**Cause.** The search took the data directory's last height for the end of the history.

**Fix.** If the archive has later blocks than the data directory, the next height is reported as missing, unless a block after `--until` was read.
The archive is now listed before the log is scanned, so that a running replica's new bucket does not look like that.

**Cost.** None. A member that merely lags still answers for the history up to the height that it prints.

**Tests.** `a_reference_search_reports_that_the_archive_is_ahead_of_the_data_directory`.
