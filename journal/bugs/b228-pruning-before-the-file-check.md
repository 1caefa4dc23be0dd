# B228: pruning erased the record of a lost payload file

**Found by** a model that tested the file check of [B191](b191-deleted-archive-files.md) and had not written it.

**Symptom.** An old `.payloads` file was deleted from a full disk, and the member restarted with a retention and an archive. It was `healthy` without 38 remittances of its bank.

**Cause.** The start pruned before the check's thread ran, and so deleted the file's expected length. The pruning thread could overtake the check too.

**Fix.** With an archive, pruning runs that check on each bucket that it is about to delete.

**Cost.** One small read for each pruned bucket.

**Test.** `a_start_that_prunes_into_the_archive_reports_a_lost_payload_file`.
