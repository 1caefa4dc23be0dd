# K4: a restart trusted a group whose sync had failed

- **Found by:** The project's own notes named it, and a model that had not written the log reproduced it.
- **Symptom:** With buffered writes, two replicas lost records that they had sealed as synced, and the cluster halted.
- **Cause:** Linux marks the pages of a failed sync as clean. The restart read them from the cache, and its own sync wrote nothing.
- **Fix:** A start writes the last group again and syncs it before the seal.
- **Rejected:** Evicting the pages first: that is only advice to the kernel.
- **Cost:** One more write and sync at each start.
- **Tests:** `a_group_whose_sync_failed_is_written_again_before_it_is_sealed`. A sector that tears under direct writes was not tried.
