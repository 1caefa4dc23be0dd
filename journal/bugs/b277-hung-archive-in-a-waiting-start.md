# B277: SIGTERM did not stop a waiting start whose archive hung

**Found by** a model that tested storage and had not written it.

**Symptom.** A start without space still ran 80 s after SIGTERM.

**Cause.** Such a start calls the archive on the log thread, whose join lacked the check of [B58](b58-hung-archive.md).

**Fix.** The log and the workers share `join_thread`. The log thread is detached only while it waits for pruning, when it has written no record.

**Cost.** None.

**Test.** `hung_archive_does_not_block_the_shutdown_of_a_start_without_space`.
