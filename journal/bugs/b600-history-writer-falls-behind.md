# B600: a member's snapshots fall behind at a long peak

Open, and not traced. Found by one run of `production-close.toml` on 31 hosts, at 6a9eab24 with a retention of 20 s.

**Symptom.** After 90 s at 150,000 transfers a second, the mean replica used 7.1 GB of disk, and the worst 17.9 GB, with 5.9 GB of memory. Of the ten that were then killed, eight voted again after 13 to 22 s.
Replica 22 replayed its log for 64 s, and had not installed a fetched snapshot 60 s later, when the run ended. So the lab's check failed: that replica ended below a receipt.
Replica 1 needed 55 s for the same step, and voted after 117 s. Both disks reached their reserve meanwhile. Replica 22's host was not short of CPU time, and spent most of what it used in the kernel.

**Likely cause.** Committing a snapshot first moves the logged blocks into segments, on one thread. A member that falls behind with that keeps its log, and a restart or a fetched snapshot then pays for the whole backlog.
No check has shown a lost or wrong payment from it.
