# B278: a damaged snapshot stopped a start without space

**Found by** a model that tested storage and had not written it.

**Symptom.** With a full disk, a new `retention_bytes` and one flipped bit in the latest snapshot, the start exited with ENOSPC.

**Cause.** A damaged snapshot disabled all pruning, so the start neither pruned nor waited.

**Fix.** Pruning plans from the snapshot that recovery would use, and so keeps only what the previous snapshot needs.

**Open.** Without any usable snapshot, `plan_pruning` has no plan, so the start neither prunes nor waits, and exits with ENOSPC. Nothing is lost, and it starts once there is free space. A model that tested the operator's procedures and had not written them showed that one flipped bit suffices, in a chunk that both snapshots share. Such chunks held 89% of a snapshot's bytes after 20,000 payments. No fix was tried.

**Tests.** `start_without_space_prunes_up_to_the_previous_snapshot_if_the_latest_is_damaged`. `start_without_space_waits_if_both_snapshots_are_damaged` is expected to fail.
