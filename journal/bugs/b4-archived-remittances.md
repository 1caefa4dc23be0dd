# B4: a lost data directory lost archived blocks' remittances

- **Found by:** A model that tested the operator's tools and had not written them.
- **Symptom:** After a restore with an intact archive, the feed had 0 of 10 remittances.
- **Cause:** A bucket's blocks were archived when it was complete, but its `.payloads` file only when it was pruned.
- **Fix:** The payloads are copied before the blocks, and later ones by the archiver's next step. A start finds interrupted copies by their
  lengths; the scrub and pruning compare the contents. Pruning used to skip an invalid frame and delete its file; it now archives that file
  whole.
- **Rejected:** Writing both copies in the custody job: a slow archive would delay every ack.
- **Cost:** Added payloads are stored twice until they are pruned.
- **Tests:** `the_payloads_of_an_archived_bucket_survive_the_loss_of_the_data_directory`,
  `pruning_archives_the_remains_of_a_damaged_payload`.
