# B71: the audit failed beside a replica that pruned

- **Found by:** A model that tested the operator's tools and had not written them.
- **Symptom:** A paused audit reported 16 missing shares, and a second one passed.
- **Cause:** It had cached the empty index of an archive file that the replica then created.
- **Fix:** A cached index is valid only for one inode and length, and the reader lists the archive again once a bucket is pruned.
- **Cost:** One `stat` call for each lookup of an added payload.
- **Tests:** `a_reader_finds_the_payloads_of_a_bucket_that_is_pruned_while_it_reads`.
