# B361: a restart of the only archive's replica ends a feed as `too_old`

**Found by** a model that tested the feeds and had not written them.

**Symptom.** Archives were waived, and one of four members had one. While its replica restarted for 2 s, another bank's `feed --follow` of pruned blocks
exited with `too_old` within 0.1 s, in 2 of 2 runs. That code advises to skip the blocks.

**Cause.** A refused connection and a `not_ready` counted as final results, although one archive suffices for a page with a proof.

**Fix.** Such a read waits a query timeout for that replica, as it does for a silent one.

**The rest.** A longer outage still gave `too_old`. A plain `not_ready` would let one faulty member hide every real gap behind a transient error.
So `too_old` now needs that answer from every replica. Otherwise the error is `ArchivesUnavailable`, which is transient, and names the pruned block and the silent replicas.

**Tests.** `a_read_waits_for_the_restart_of_the_only_replica_with_an_archive`, `a_block_is_too_old_only_if_every_replica_denies_it`.
