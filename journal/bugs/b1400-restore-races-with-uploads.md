# B1400: a restore that raced with the peers' uploads ended incomplete

**Found by** a run of `test_one_command_restores_a_member_that_has_never_run` on a loaded machine.

**Symptom.** `archive restore` exited with 5, and listed its last segment as `without share`, although all archives were correct.

**Cause.** One peer had uploaded that segment 0.2 s before the others. The restore took its blocks, and found one shard of the two that a share needs.

**Fix.** If the new end of the archive is incomplete, the restore waits 2 s and fetches those heights once more, without asking for later ones.

**Cost.** Such a restore takes 2 s longer, also if the shards are really lacking.

**Test.** `restore_completes_a_latest_segment_that_one_peer_has_uploaded_first`.
