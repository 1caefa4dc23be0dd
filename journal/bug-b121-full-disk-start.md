# B121: a replica without free space could not start

**Found.** By a model that retested the first custody fixes and had not written them. Under `coded`, setting `retention_bytes`
after the disk had run out no longer helped. The fix of K2 caused this.

**Cause.** A replica pruned shares only after announcing their release, and it cannot run without space.

**Fix.** A running replica also stores the limit that an announcement would give it. A start with less than two segments free uses
that, and only until it has space.

**Cost and limits.** Members that do so at the same time each count on the others for their oldest segments, until the remaining
members have copied them. A member whose copies could not be spared still needs space from elsewhere.

**Tests.** `retention_tests::start_without_disk_space_may_prune_only_spare_shares`,
`start_without_space_prunes_up_to_the_emergency_limit`.
`retention_tests::concurrent_starts_without_disk_space_prune_only_spare_shares` is expected to fail: the emergency limits of all
six holders of a batch, of ten members, permit pruning it. It checks the limits, and starts no replica. The member whose copies
cannot be spared has no such test, since the first test requires that it prunes nothing.
