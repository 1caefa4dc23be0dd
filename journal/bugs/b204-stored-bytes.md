# B204: a restart makes `stored_bytes` wrong for good

**Found by** a model that tested the operator's tools and had not written them.

**Symptom.** A member rebuilt its share and was restarted before its next snapshot. It reported 1.2 MB for 39 MB of files, and later kept
47.6 MB at a retention of 25 MB. A restart after the deletion of a bucket, or a lost file, left the count too high, so that the member pruned too much.

**Cause.** The size of the history was a running count, which only some changes saved in the manifest. Nothing compared it with the files.

**Fix.** The pruner measures the files before its first step, and again periodically. Writers go on meanwhile, so it corrects only the
difference that their writes cannot explain. This also repairs the counts of existing directories.

| Option | Why not |
|---|---|
| Save the manifest after each change | A crash between the two still leaves an error, and lost files stay counted |
| Measure during the start | The start-up time would depend on the length of the history |

**Cost.** One `stat` for each segment and up to three for each bucket. Pruning pauses during a pass: once after a start, and then for at most 1% of the time.
A write that is being synced when a pass ends can count twice until the next pass.

**Tests.** `payloads_that_were_added_or_lost_since_the_snapshot_count_after_a_restart`, `restart_after_the_deletion_of_a_bucket_does_not_count_it_again`.
