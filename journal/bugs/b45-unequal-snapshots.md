# B45: a key replacement stalled on unequal snapshots

- **Found by** a model that tested keys and had not written them.
- **Symptom.** As [B44](b44-snapshot-offers.md), when the two running peers' latest snapshots differed.
- **Cause.** A replica that is behind or busy skips a snapshot, and without a quorum no later one comes.
- **Fix.** Every replica snapshots the block of a key change, also in a replay. A running job defers that snapshot, and for one interval no
  regular one replaces it. A replica that misses the signatures takes a peer's certificate. A header cannot prove a snapshot instead: it has no state digest.
- **Cost.** One snapshot for each change of keys or addresses.
- **Tests.** `key_replacement_resumes_with_unequal_snapshots`, `snapshot_of_a_key_change_survives_lost_signatures_and_a_restart`.
