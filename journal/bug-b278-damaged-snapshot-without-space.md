# B278: a damaged snapshot stopped a start without space

**Found by** a model that tested storage and had not written it.

**Symptom.** With a full disk, a new `retention_bytes` and one flipped bit in the latest snapshot, the start exited with ENOSPC.

**Cause.** A damaged snapshot disabled all pruning, so the start neither pruned nor waited.

**Fix.** Pruning plans from the snapshot that recovery would use, and so keeps only what the previous snapshot needs.

**Limits.** Without any usable snapshot nothing is pruned, as before.

**Test.** `start_without_space_prunes_up_to_the_previous_snapshot_if_the_latest_is_damaged`.
