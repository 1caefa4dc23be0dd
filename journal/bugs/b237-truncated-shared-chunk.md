# B237: new snapshots linked a truncated chunk

**Found by** a model that tested storage and had not written it.

**Symptom.** After a shared chunk was truncated, both stored snapshots stayed unusable for up to 64 snapshots. `audit` exited with 6, and the member was `healthy`.

**Cause.** A link tested only that the file exists.

**Fix.** The index of chunks records each file's length, and a link reads the chunk back if that has changed. It needs no further system call.

**Limits.** Until the next snapshot the member is still `healthy`. A restart in that time fetches a snapshot from peers.

**Test.** `a_truncated_shared_chunk_is_rewritten_by_the_next_snapshot`.
