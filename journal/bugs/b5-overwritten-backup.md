# B5: the backup job overwrote complete files

- **Found by:** A model that tested the operator's tools and had not written them.
- **Symptom:** The live archive lost files, the replica created shorter ones, and the next `rsync` copied them over the backup. 723 payments
  were gone.
- **Cause:** A path depended only on the bucket, so a new file took the name of a lost one.
- **Fix:** Each process creates files in subdirectories with a random generation, and never uses a path twice. A file is replaced only by a
  superset. Readers merge all files of a bucket. No name protects against a live file that is truncated or damaged, so the documented
  command also keeps earlier versions, and readers merge those too. Temporary files now end in `.tmp`, which the command excludes; they
  ended in `archivetmp` and the like.
- **Rejected:** `--ignore-existing` keeps partial files. `--backup-dir` alone leaves the merge to the operator, and existing jobs unsafe. A
  special name only for re-created files needs a record of the first creation, which is lost with the disk.
- **Cost:** Disk format 4. One more subdirectory for each start that archives something. A damaged file may stay beside its repair.
- **Tests:** `files_that_are_created_again_overwrite_no_backup`, `the_earlier_versions_that_a_backup_keeps_of_truncated_files_are_read`.
