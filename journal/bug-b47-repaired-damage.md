# B47: repaired damage halted the next start

- **Found by** a model that tested storage and had not written it.
- **Symptom.** The scrub repaired an old block on two replicas. After a restart both rejoined, and no quorum could order that.
- **Cause.** Recovery knew only the segment in which it starts, and counted all damage in it.
- **Fix.** The manifest has the offset of the first record that recovery needs. That includes unexecuted batches and votes of the next epoch,
  which the offset of the snapshot's own block would miss. Each snapshot repeats the rejoin state after it.
- **Cost.** One manifest field.
- **Tests.** `damage_counts_only_if_the_snapshot_does_not_cover_it`.
