# B121: a replica without free space could not start

**Found.** By a model that retested the first custody fixes and had not written them. Under `coded`, setting `retention_bytes`
after the disk had run out no longer helped. The fix of K2 caused this.

**Cause.** A replica pruned shares only after announcing their release, and it cannot run without space.

**First fix.** A running replica stored the limit that an announcement would give it, for a start without space. A testing model showed that this limit is stale: members
that had stopped together each counted on the others, even if they started one at a time. We had rejected a preallocated file, since what a replica writes under load has no bound.

**Fix.** That bound exists before the handshake. A start that cannot prune enough deletes the 2 MiB file `start-space` and postpones its handshake. Meanwhile it announces its
release, serves its peers, and prunes by the ordinary limit. Then it starts, and writes the file again. The stored emergency limit is no longer computed.

**Cost and limits.** Such a start needs a quorum's claims, and stays `starting` until the others have their copies. A directory of an earlier release has no such file, so an
upgrade without space still prunes by the old limit, which the margin [counts](bug-b150-pending-copies.md). If another program takes the freed space, the operator must free some.

**Tests.** `test_start_on_a_full_disk_prunes_only_what_the_others_can_spare`, `start_without_space_waits_for_the_pruning_limit`. They replace three tests of the emergency limit.
`upgrade_without_space_prunes_nothing_before_it_has_the_claims` is expected to fail.

**Open.** In the first test, a member that had started on a full disk exited twice: once for lack of space under the load, and once, untraced, after the others
began to copy. The fix stays, since the earlier limit could lose remittances. The test has its original workload, and is expected to fail.
