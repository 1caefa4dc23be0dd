# B11: a stale key index hid credits

- **Found by:** A model that tried to reproduce suspected losses.
- **Symptom:** A feed exited with 0 after 0 of 50 credits, and the replica signed the absence of a settled request.
- **Cause:** Keys are hashed with the directory's secret, but the checksum omitted it, so another directory's file was valid and excluded
  the wrong blocks.
- **Fix:** The checksum covers the seed.
- **Rejected:** Clearing `history/` in a new directory: it misses a file that is copied back, and deletes usable payloads.
- **Cost:** Key files of earlier releases are rebuilt when a query first meets them.
- **Tests:** `the_key_index_of_another_directory_hides_no_request`.
