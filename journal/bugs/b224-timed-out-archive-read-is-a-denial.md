# B224: an archive read that timed out can count as a denial

**Found by** a model that traced a false error in the log, from the code. The race was not seen on real processes.

**Symptom.** After a SIGSTOP of 15 s, a replica once logged that the archive had not answered: the pause had outlasted the deadline of a call in flight.
Until that call ends, the archive counts as unavailable. That only delays pruning, and can make the member unhealthy until its next survey, a second later.
But a read that was given up meanwhile could be reported to a peer as an absent payload, which the peer may then treat as pruned.

**Cause.** The response asked whether the archive is unavailable after the read had returned. It could have answered again by then, also after a real hang.

**Fix.** A call that is given up counts as a failed read, which already rules out a denial. The log line after a pause remains.

**Cost.** None.

**Test.** `a_hung_archive_is_reported_and_blocks_neither_reads_nor_the_shutdown` checks the count, and fails without the fix. No test forces the race.
