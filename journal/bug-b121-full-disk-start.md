# B121: a replica without free space could not start

**Found.** By a model that retested the first custody fixes and had not written them. Under `coded`, setting `retention_bytes`
after the disk had run out no longer helped. The fix of K2 caused this.

**Cause.** A replica pruned shares only after announcing their release, and it cannot run without space.

**Fix.** A running replica also stores the limit that an announcement would give it. A start with less than two segments free uses
that, and only until it has space.

That limit can be stale: other members may have pruned since, or may start in the same way at the same time. Each then counted on the
others, and all were healthy. The margin now [counts such pruning](bug-b150-pending-copies.md) until the copies are made. Peers that were wiped
meanwhile count as faulty themselves. Up to f such starts are thus within the fault bound.

**Cost and limits.** A member whose copies could not be spared still needs space from elsewhere.
More than f members that start so at once, with shorter retentions than f + 1 others, can still prune all shares of a batch. A member without
a free byte cannot run, so it cannot learn whether it is the only one, and each must be able to start if it is. We considered a preallocated file
that such a start deletes instead. It must hold what the replica writes until the others have copied, which has no bound under load.

**Tests.** `retention_tests::start_without_disk_space_may_prune_only_spare_shares`,
`start_without_space_prunes_up_to_the_emergency_limit`.
`retention_tests::concurrent_starts_without_disk_space_prune_only_spare_shares` is expected to fail: the emergency limits of all
six holders of a batch, of ten members, permit pruning it. It checks the limits, and starts no replica. The member whose copies
cannot be spared has no such test, since the first test requires that it prunes nothing.
