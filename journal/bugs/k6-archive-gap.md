# K6: an archive lacked what all peers pruned during its outage

**Found.** In the project's own notes. A member with an archive was down while the others, which had none, pruned. Its audit then exited
with 5 for good, and its feed with `too_old`.

**Cause.** Peers kept nothing for a silent member, because one faulty member could then have filled every disk.

**Fix.** The hold is bounded in space instead. Each peer stores the lowest height that a member needs (at first only
[one with an archive](b175-hold-for-a-stopped-payee.md)) in its manifest, so a restart keeps it. The pruner keeps those blocks while the excess over the retention is less than
the free space beyond the reserve, and then prunes one segment at a time.

**Cost.** A dead or lying member can take half of the space that the retention and the reserve leave on each disk. It cannot make a disk full.

**What cannot be fixed.** The ledger must go on while one member is down, for any length of time. The blocks of that time are incompressible and grow
without bound, and the other disks are finite. So some outage outlasts any hold. Half of the spare space is within a factor of two of the best
possible one, and more would let one liar take every disk to its reserve. A second archive covers longer outages, and the gap is counted and logged. We also tried counting recycled segments
as spare space. That lengthens the hold by at most 2 GiB, and exceeded the bound in the test of the half, so it was dropped.

**Tests.** `test_archive_has_the_blocks_of_an_outage`, `held_blocks_outlast_a_restart_and_take_at_most_half_of_the_spare_space`,
`retention_tests::spare_space_keeps_the_blocks_after_the_snapshot_of_a_silent_member`. The first used to wait until the peers had pruned the blocks
of the outage, which no fix can pass. It now writes ten times the retention instead. `blocks_of_an_outage_beyond_the_spare_space_are_kept` is expected to fail.
