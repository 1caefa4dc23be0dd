# B1052: an archive of 0.5.0 served no peer beside a new replica

**Found by** a model that tested these fixes and had not written them.

**Symptom.** During a rolling upgrade, a lost archive could not be restored from three complete ones.

**Cause.** The fix of B884 began each forwarded connection with a request that 0.5.0 cannot parse. Beside a replica of 0.5.0, all peers shared the four requests of one member.

**Fix.** The archive acknowledges that request. If it closes the connection instead, the replica connects again with the old one. The peers behind a replica of 0.5.0 are limited only by the longest delay.

**Cost and limits.** One local round trip for each connection. The protection of B884 needs both processes of the new release.

**Tests.** `only_a_member_reaches_the_archive_and_only_for_reads` and `peers_behind_a_replica_of_release_5_are_limited_only_by_the_delay`.
