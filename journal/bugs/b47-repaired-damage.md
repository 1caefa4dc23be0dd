# B47: repaired damage halted the next start

- **Found by** a model that tested storage and had not written it.
- **Symptom.** The scrub repaired an old block on two replicas. After a restart both rejoined, and no quorum could order that.
- **Cause.** Recovery knew only the segment in which it starts, and counted all damage in it.
- **Fix.** The manifest has the offset of the first record that recovery needs. That includes unexecuted batches and votes of the next epoch,
  which the offset of the snapshot's own block would miss. Each snapshot repeats the rejoin state after it. Damage after
  the snapshot still needs a rejoin at a start, so a replica that has repaired such a block reports `rejoining` until its next snapshot.
- **Cost.** One manifest field.
- **Tests.** `damage_counts_only_if_the_snapshot_does_not_cover_it`, `repaired_damage_after_the_snapshot_counts_as_a_fault_until_the_next_one`.
