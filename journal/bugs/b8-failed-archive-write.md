# B8: a failed write to the archive was acknowledged

- **Found by:** A model that tested custody and the archive and had not written them.
- **Symptom:** With a full archive volume, a member was `healthy` while it lacked its share of 257 batches.
- **Cause:** `add_payloads` logged the error and returned success.
- **Fix:** It returns the heights that it could not store, and custody defers them. A failed append is truncated, so that its cached pages
  cannot be read back as stored. Single requests are synced too.
- **Rejected:** Stopping the replica: a full archive would then cost a vote.
- **Cost:** One more sync for each round of a payee's copies.
- **Tests:** `payloads_that_the_archive_cannot_take_are_reported_as_not_stored`.
