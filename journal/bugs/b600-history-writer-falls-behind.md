# B600: a member's snapshots fall behind at a long peak

**Found by** one run of `production-close.toml` on 31 hosts, at 6a9eab24 with a retention of 20 s. A model that tested the limits, and had not written the code, traced it.

**Symptom.** After 90 s at 150,000 transfers a second, the mean replica used 7.1 GB of disk, and the worst 17.9 GB, with 5.9 GB of memory. Of the ten that were then killed, eight voted again after 13 to 22 s.
Replica 22 replayed its log for 64 s, and had not installed a fetched snapshot 60 s later, when the run ended. So the lab's check failed: that replica ended below a receipt.
Replica 1 needed 55 s for the same step, and voted after 117 s. Both disks reached their reserve meanwhile. Replica 22's host was not short of CPU time, and spent most of what it used in the kernel.

With four members and segment writes 10% below the load, no snapshot committed and nothing was pruned. A disk that filled so never recovered, at one member or at all.

**Cause.** The sealer streamed segments until it had caught up with the log, under the lock that snapshots and pruning need. Pruning stopped at the own snapshot, and a start without space can commit none.

**Fix.**

- A step streams one segment, and a snapshot's commit only those up to its height.
- The log waits while the segments trail it by more than a quarter of the reserve, or 32 MiB. So a deficit makes the replica lag, or its lane refuse requests, as a slow disk does.
- Without space for the log, or on a full disk whose snapshot is four intervals old, a replica prunes expired blocks above its snapshot. A restart replays the log, and does not need them.

**Rejected.** Dropping log files, which hold votes and acknowledged shards. Committing a snapshot first, which needs space that a disk of 0.5.0 does not have.
Blocking the core, which would also stop the status and the pruning.

**Cost and limits.** A member with slow segment writes now lags instead of using its disk. After the third step, a peer cannot catch up from that member's snapshot until the next one.
A full disk without any expired segment still needs a larger volume.

**Tests.** `neither_a_step_nor_a_snapshot_waits_for_the_whole_backlog`, `log_waits_while_the_segment_writer_is_blocked` and `test_start_on_a_full_disk_prunes_expired_segments_above_its_snapshot`.
