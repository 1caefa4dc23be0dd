# B604: errors at opening files stopped a replica

**Found by** the simulator, in seed 921840 with four replicas. A model that reviewed the tests then showed that any failed open could stop a replica, and a model that tested real processes repeated it with `RLIMIT_NOFILE`.

**Symptom.** Without a file descriptor for 0.6 s, a replica stopped as for a damaged page of references. With a fifth of all opens failing, all four replicas stopped, 60 times in all, counting failed starts.

**Cause.** The log, the marker, the manifest, snapshots and fills treated a failed open like a failed write. The check of files took it for damage.

**Fix.** Once the log runs, the storage's file system repeats an open, a listing or a directory's sync until it gets a descriptor, and warns every 10 s. The file of key changes does the same.
Reads of segments for terminals and peers still fail at once, since another member can answer. A start still fails, so that too low a limit ends with its error.

**Cost.** A lasting shortage now stalls the replica instead of ending it. In the simulator that wait takes no time.

**Tests.** `running_storage_outlasts_a_lack_of_descriptors`, and the plans `open-errors-at-all-members`, `open-errors-at-a-page-of-references-921840` and `open-error-marks-fragment-as-damaged`.
