# B118: the buckets at both ends of a gap were not archived

- **Found by:** A model that tested this round's storage fixes and had not written them.
- **Symptom:** An outage left a gap that no peer could fill. A later loss of `data/` then lost the payments beside it.
- **Cause:** The archiver waited for a bucket to have no missing height, so only pruning copied those buckets.
- **Fix:** A bucket with a gap is copied once no block has arrived for 2 s, and again if more arrive.
- **Cost:** A fill that pauses rewrites its bucket.
- **Tests:** `the_blocks_beside_a_lasting_gap_are_archived_without_pruning`.
