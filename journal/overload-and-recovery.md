# Overload, outages and catch-up with real processes

Unless a section says otherwise, runs had 4 or 7 replicas and 30 ms round trips, on a 32-core machine with a load average of 40
to 70. Its noise moved p99 by seconds, so only paired runs and large effects count.

## Overload of the links

With the lanes' rate limits as the bottleneck, twice the capacity settled 4,213 of 4,200 a second and refused the rest. That test
was too kind. With `bandwidth_mbit = 200` in the simulator (capacity about 24,000 a second), 45,000 offered settled 4,600, and
the cluster never recovered. Counting bytes by kind showed why: 90% were second copies. Acks overtake the batches in a send
queue, receivers fetch those batches from their owner, and the copies join the same queue. Postponing fetches at a backlogged
receiver ([congestion collapse](congestion-collapse.md)) does not cover this, because the queue is at the sender.

The sender's signal is the age of its oldest uncertified batch, which sees a queue anywhere on the path.

| While own batches are late | Settled a second at 45,000 | Remark |
|---|---|---|
| Nothing | 4,600 | |
| Serve fetches at 1/32 of the rate | 21,500 | **Kept.** With 16 replicas: 30,400 at 65,000 offered, against a peak near 30,000. |
| And wait longer for forwards | 21,800 | Took over 10 s to drain, instead of 4 s |
| And seal only within the congestion window, and forward all own requests | 21,000 | Better while only the largest bank is limited. No gain with real processes. |
| And accept no forwards | 23,800 | Worse with 16 replicas, and a jump in round trips would refuse a large bank's requests |

Still weak: the windows fill during the 0.8 s before congestion is detected, so requests accepted early in an overload wait for
seconds. The default limits suit links of 1 Gbit/s. With seven real replicas on 100 Mbit/s, one window is 26 s of egress: they
settled about 6,000 a second both below and above twice that load, but had not drained 14 s later. With windows and rates scaled down to those
links, 18,000 offered settled 5,700, about 80% of the best seconds, and refusals ended 4 s after the overload. p99 was then 350 ms,
against 270 ms before. That misses the goal of 90%.

## Loss of the quorum

After 60 s without a quorum at 4,000 a second, the first receipts took 4 s and three view changes. An optimistic leader proposed
the whole backlog, which the returning voters had to download for one vote. A lane with an overdue uncertified batch now gets its
certified tip, so blocks follow the download. With windows of 12 MB, as at n = 31, receipts then resumed within a second. The two
runs differ in their windows too, so they do not isolate the change. Memory is flat once the windows are full.

Terminals' retries then asked for receipts from disk. Each hashed a whole block, on the threads that also serve catch-up: 0.4 core
on each of 31 machines. Such reads have their own threads now, and 600,000 entries stay in memory instead of 150,000.

## Catch-up

Catch-up skipped only batches that were held without a gap, so it downloaded the live stream a second time. It now skips every held
batch. At 20,000 a second with 1,000,000 accounts and pruning, a wiped replica of four voted after 2.8 s. It closed its gap at
about 130 MB/s, which is near its three peers' quota.

On 31 machines, two returning replicas later reported unreadable blocks. They had logged live batches several segments before
those blocks, and pruning looked only one segment ahead. With an archive, pruning would have stopped for good. It now looks 8 GiB ahead.

## Soak and account count

Two simultaneous runs of four replicas at 5,000 a second, with a retention of 200 MB. Each cell lists minutes 1 to 4.

| Accounts | Peak memory, MB | Disk, MB | Open files | p99, ms | A wiped replica votes after |
|---|---|---|---|---|---|
| 1,000,000 | 212, 214, 211, 216 | 220, 222, 223, 225 | 533, 528, 523, 532 | 1,458, 231, 186, 2,408 | 6.3 s |
| 10,000,000 | 266, 278, 295, 299 | 222, 229, 232, 238 | 534, 529, 527, 568 | 1,466, 221, 182, 3,047 | 8.5 s |

Both runs had their slow seconds together, so those came from the machine and not from snapshots. Memory and snapshots follow the
accounts that have been touched, so the larger run had not levelled off.

With 31 replicas on one busy machine, 4,800 a second for 35 s, one run each: 1,000,000 accounts took 176 MB and 143 µs a request at a p99 of 122 ms,
and 10,000,000 took 228 MB and 146 µs at 163 ms. Two or three seconds of the larger run reached 190 to 240 ms, and one of the smaller run 210 ms, so a snapshot's effect is not ruled out.

## The end of a run on several hosts

Each host decided alone that the cluster was quiet. Under overload some left while receipts were still being issued, and the
rest lost their quorum. Comparing each replica only with the receipts from before it stopped would have weakened the check.
Terminals now stop at a common time instead, and every replica stays until it has certified a later ledger time.
