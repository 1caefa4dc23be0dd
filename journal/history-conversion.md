# Converting the history of disk formats 1 to 4

**Problem.** Format 5 stores history in immutable segments. An earlier directory may hold terabytes in log files, and payments must
resume before those are rewritten. The disk may have little free space, and the process may be killed at any time.

| Option | Verdict |
|---|---|
| A converter that runs before the start | Rejected unbuilt: the pause grows with the history. |
| A separate background converter | Rejected unbuilt: it would repeat the sealer's merging, its pacing and its handling of a full disk. |
| Old files as one more copy of a block | Chosen. The sealer already merges the log, fragments and damaged segments, so the migration crate only reads and deletes. |

Old segments have the 256 heights of a bucket, so their boundaries need no agreement, and one conversion frees one bucket.

## Deletion

- Each new file is read back through the verifier before its old copy is released, and again after a restart.
- A batch can lie in a much earlier log file than its block. So each log file has a count of the buckets that need it. Deleting by a
  prefix of heights was the first design; one damaged block would then have kept every later file.
- A bucket's slots are deleted first. Without them it is not listed, so no progress marker has to be written on a full disk.
- The log after the last snapshot and `skipped.payloads` hold shares whose blocks the member never stored. Peers counted on those acks,
  so these files stay until no old block or share is missing.

**A wrong first version** listed every certificate of the last log files. After a restart it listed heights of a released bucket again, without
their earlier batches. `releasing_a_bucket_frees_its_files_and_keeps_the_other_blocks` found that at height 248 of a sample.

Stored proofs of inconsistent shards are not converted, because decoding the members' shards yields them again. Old archives are
only read: the archive process imports them, and the operator deletes them.
