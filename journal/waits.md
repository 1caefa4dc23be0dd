# The sum of the waits

**Problem.** At 600 requests a second and a round trip of 5 ms, p50 was 49 ms. The path was thought to be about 20 of them, and
13 deliberate waits the rest.

Unless stated, figures are single runs on 31 six-core virtual hosts and 6 load hosts, with 1,450-byte packets and an emulated round
trip of 5 ms. The hosts' packets pass through a user-space tunnel. Each table comes from one set of hosts.

## What the trace showed

Mean ms under `fixed:zyzzyva`, before and after the changes below. The two runs used different hosts and leaders.

| Stages | Before | After | Floor on these hosts |
|---|---|---|---|
| Terminal to entry and back, with the load generator's timer | 5.8 | 5.8 | 4.2 |
| Verification, admission, execution, reply | 1.0 | 0.9 | 0.5 |
| Wait for the batch | 2.3 | 0.2 | 0 |
| Syncs of the batch, the vote and the block | 3.7 | 4.2 | 2.7 |
| From the leader's receipt to its proposal | 7.8 | 5.8 | 0.9 |
| To the leader, to the voter, and the header signatures | 13.4 | 13.2 | 13.2 |
| Commit | 14.9 | 13.6 | 4.6 with all votes, else 10 |
| Total | 48.9 | 43.8 | 26 or 32 |

The premise was wrong. A packet takes 2.0 to 2.3 ms between two hosts before any emulation, so a delay is 4.6 ms and not 2.5.
The last of 31 votes is rarely earlier than a second round, so there are five delays. Deliberate waits were 7 ms, not 29.

At 60,000/s under `partial` a delay is 6 to 8 ms, a sync 2 ms, and there are six delays, or seven for a forwarded request. The
largest stage is the leader's wait for the holders' acks (28 to 34 ms), then the commit (22 to 25 ms).

## Intervals

| Load | Block interval | Other changes | p50 / p99, ms |
|---|---|---|---|
| 600/s | 9.5 ms | | 49 / 68 |
| | 9.5 ms | Batches every 2 ms, no thread pauses | 48 / 71 |
| | 6 ms | Batches every 2 ms, no wait for avoidable syncs | 53 / 157 |
| | 4 ms | Batches every 2 ms, no thread pauses | 57 / 79 |
| 60,000/s | 9.5 ms | | 120 / 209 |
| | 9.5 ms | Short pauses, no wait for avoidable syncs | 110 / 270 |
| | 20 ms | Short pauses | 108 / 195 |

More blocks make requests slower even at 600/s: each block has three all-to-all steps, and the commit grew from 15 to 22 ms. At
60,000/s the curve is flat. A block interval that doubled with the load gave 113 / 194, against 99 / 190 without it on other hosts,
so it was removed again.

## Changes

| Change | Evidence |
|---|---|
| A poll applies its events to the batches before it votes | A batch that became valid in one poll got its vote only after the next event |
| A quiet lane seals at once | `seal` from 2.3 to 0.2 ms at 600/s |
| Acks leave with any other broadcast | 11,000 to 9,000 packets a second at 600/s, despite more batches |
| No thread pauses unless the cluster is saturated | `admission` from 1.2 to 0.9 ms at 60,000/s, and a request passes the core thread about 12 times |
| A vote follows its batches in the log; a commit waits only for its own votes | With the previous row, about 10 ms at 60,000/s in an unsafe prototype, which is an upper bound |

None was timed end to end by itself: two runs of one binary differ by more than each of them.

**A vote in log order is safe.** A vote promises that the voter has the cut's batches on disk. It leaves only after its own record
is synced. That record is appended after the batches' records, and the log becomes durable in order. An ack has no record of its
own, so it still waits for the batch's sync. A leader still proposes only what it has acked, which gives voters time to receive it.

**A commit needs only its own slot's votes on disk.** It waits at all because the tally counts the own vote before its sync, and
a crash would undo a quorum that included it. Votes for later slots are in no such quorum, except in a chained protocol.

**The sync before a header's signature stays.** A certificate is a checkpoint, below which replicas discard votes. If its one
correct signer could lose the block, nobody could produce the block again.

## Pauses on a saturated machine

Four CPU thresholds in the node set pauses of threads and a wait for larger signature groups. I removed them, because queues form
groups by themselves, and four runs at 70,000/s on one machine showed no difference. But all four had collapsed. Nearer to capacity
the queue forms in the load generator instead, and the verifiers keep working on small groups.

31 replicas and the load on 32 cores without AVX-512, `steady.toml` at 48,000/s, alternating runs:

| | Saved/s | p99, ms |
|---|---|---|
| Thresholds on the own CPU | 46,708, 46,985, 48,112 | 1,876, 1,884, 909 |
| No pauses | 35,966, 39,702, 42,513 | 8,520, 6,226, 4,358 |

So the pauses returned as shares of the batch interval above 20 ms. That interval is one continuous function of the median
member's utilisation, so there is one controller, and a host that loses CPU time to other tenants no longer slows itself further.

Against the thresholds, on another such machine and with other commits between, p99 was then 897, 737 and 5,767 ms against 893,
885 and 6,783. In the last pair, other tenants took CPU time.

On that processor, signatures take 12.7 cores at 48,000/s, the links 6.3, the core threads 4.0, the load 3.1 and the client ports 1.9.
70,000/s would need about 43 cores.

## Open

At 150,000/s every local step grows (a sync to 5 to 18 ms, a poll with execution to 3 to 13 ms), although the core thread uses only
0.6 cores. Waiting for a CPU would explain that, and lower priorities for the other threads might help. Neither was measured, and
no cause of the recurring spikes was isolated.
