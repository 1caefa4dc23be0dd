# B48: a completed rejoin was repeated

- **Found by** a model that tested storage and had not written it.
- **Symptom.** Two replicas rejoined in turn after log damage. A restart before the next snapshot made both rejoin again, and the ledger halted.
- **Cause.** The damage stays in the log, and the replay stopped at it for good.
- **Fix.** The manifest records the damage and the first segment after its discovery. A rejoin that is logged from there on excuses that damage, and
  no more. The replay resumes at the rejoin, after which the blocks are logged again. Ignoring all damage before the end of a rejoin would be
  wrong, because every segment repeats that record. A model that retested the fix found the same repetition after the loss of both snapshots,
  which the manifest now records too.
- **Cost.** One manifest write at a start with damage.
- **Tests.** `a_lost_snapshot_counts_until_a_rejoin_follows_its_discovery`, `damage_counts_until_a_rejoin_follows_its_discovery`, `completed_rejoins_after_log_damage_are_not_repeated`.
