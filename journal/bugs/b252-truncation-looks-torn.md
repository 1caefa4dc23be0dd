# B252: a replica forgot the truncation that had stopped it

**Found by** a model that tested the fix of [B225](b225-truncated-active-segment.md) and had not written it.

**Symptom.** After the restart, the replica rejoined only if a peer proved a lost statement. Otherwise it could sign again, as in [K5](k5-old-disk-votes.md).

**Cause.** Only a later frame tells damage from a torn tail, and the writer stopped before it wrote one.

**Fix.** The writer adds a `SyncPoint` to its group, writes and syncs that at its offset, and then stops without reporting it as durable. Recovery is unchanged.
A record in the manifest was considered. It would need a second rule in recovery and in the audit, and a lock that a snapshot holds while it waits for the log.

**Limits.** If that write fails too, the log tells the operator to empty the directory. A truncation that no write follows, and a segment or directory that is
replaced by an old copy, remain K5: the replica writes to no file that it has not opened. As for any damage in the log, `audit` exits with 6 until the next snapshot.

**Test.** `a_truncation_that_stops_the_log_is_damage_at_the_next_start`. On real processes the start found the damage itself in 4 of 4 runs, and in 0 of 2 before.
