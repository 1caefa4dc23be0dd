# B167: an idle cluster keeps a damaged snapshot

**Found by** a model that checked histories and had not written the code.

**Symptom.** A replica whose latest snapshot was damaged started from the previous one, and `wulan audit` kept exiting with 6 (1 of 3 runs).

**Cause.** Only the next snapshot replaced the damaged one. If the peers stay idle through a short restart, that can take hours.

**Fix.** Recovery captures the state at each replayed block where a snapshot is due, as it already did for a key change. The replica writes the last one, and
commits it with its peers' signatures or certificate. That also completes a snapshot that a crash interrupted.

**Cost.** At most one more snapshot is written after a start.

**Test.** `idle_replica_writes_its_damaged_snapshot_again`.
