# The first complete runs of the redesigned data path

Partial replication, the send windows, the admission controller, the packed links and the terminals' datagrams each have their own
entry. This one has their joint effect: one run each on 31 untuned six-core machines, under `learned`. The two commits ran on different machines.

| p50 / p99, ms | e0bf45b | a45576a |
|---|---|---|
| 60,000/s, 1,450 bytes, 5 ms | 260 / 1,139 | 109 / 178 |
| 60,000/s, 8,900 bytes, 50 ms | 238 / 877 | 197 / 264 |
| 150,000/s, 8,900 bytes, 50 ms | 18% refused | 338 / 553 |

## Where the time still goes

Mean of each stage in ms, at 60,000/s with 1,450-byte packets. `learned` ran `zyzzyva` with `partial` throughout.

| Round trip | Terminal and entry | Forward | Seal and sync | To the leader | Proposal | To the voter, vote | Commit | Execution to certificate | Total |
|---|---|---|---|---|---|---|---|---|---|
| 5 | 13 | 8 | 8 | 8 | 28 | 12 | 24 | 11 | 111 |
| 50 | 12 | 19 | 9 | 30 | 51 | 34 | 51 | 34 | 238 |
| 200 | 12 | 55 | 12 | 106 | 18 | 122 | 130 | 109 | 563 |

- Below 120 ms the leader waits for the holders' acks, which is most of the proposal stage. With the leader as a holder of every lane, that wait moved to the vote.
- The commit takes two one-way delays or more at 5 and 50 ms, so the fast path, which needs all 31 votes, rarely wins there.
- At 50 ms, p99 is 287 to 336 ms in 19 of the 20 seconds. In the last it is 651 ms, because its requests meet the step to 200 ms.
- We have not traced the two largest stages at 5 ms to a hardware limit.

## The cost of the liveness and history fixes

`steady.toml` at half load on one 32-core machine without AVX-512, alternating, before the redesign. All requests were saved.

| Commit | p99, ms |
|---|---|
| a0f2eea | 5,243, 367, 336 |
| e0bf45b | 901, 430, 385 |

The median rose by 17%. We did not separate the causes, which include `quic` as the default and overflow checks.

## After terminals moved to TCP

One run each, on different machines. Between the commits, TCP became the terminals' default, and the changes of [latency.md](latency.md)
and [capacity.md](capacity.md) were made.

| p99, ms | 5 ms | 50 ms | 200 ms | Loss begins | 2% loss | 5% loss | Burst | Leader killed | Ten down |
|---|---|---|---|---|---|---|---|---|---|
| a45576a | 178 | 330 | 688 | 1,204 | 754 | 844 | 553 | 864 | 1,245 |
| ae43f0a | 173 | 356 | 741 | 1,278 | 1,098 | 1,311 | 623 | 860 | 745 |

With 1,450-byte packets this is a regression. The proposal stage fell from 50 to 10 ms at a round trip of 50 ms, but the largest bank's
tunnel thread rose from 0.67-0.74 to 0.81-0.90 cores and dropped up to 980 packets a second. That machine also lost a core to other tenants.
A standard protocol with two packets for each request, such as DTLS, is the next thing to try.

Two costs came from the policy. It kept `full` up to 68 MB/s, and the ramp's last 2 s had a p99 of 594 and 692 ms. In `market-close.toml` it
ran `leaderless` into 60,000/s, at 438 ms against 255.

## Coded replication on ordinary packets

`close-outage.toml` with default settings on 31 machines. The first two rows are single runs of unmerged work, each on its own machines.

| Code | Burst p99, ms | Ten killed: refused; view changes | Ten return: refused | They vote after, s |
|---|---|---|---|---|
| Noise datagrams, the window's two corrections, `coded` | 1,909 | 21.8%; 5 | 9.1% | 43 |
| Also the selector, paced transfers, longer timeouts at a bare quorum, and the estimator that was then dropped | 2,056 | 7.7%; 3 | 8.4% | 27 |
| 6ad88cc, median of three | 1,655 | 1.8%; 1 | 0 | 26 |

The second row ran `partial` for much of the burst: the rule that prefers it when CPU is scarce fired because packets use the CPU. The changes
were not measured one by one on machines; their own entries have simulated gains.

What remains, in the first run of the last row:

- **The step.** Its first two seconds save 67,000 and 103,000 requests, and the backlog drains in three more. After that p99 is 410 to 510 ms a second.
  The slowest requests wait in `proposal` and `commit`. Why throughput rises so slowly is not traced. The load machines lag too, by 212 ms at p99.
- **The kill.** The next three seconds save 20,000, 78,000 and 80,000, and the 21 survivors reach at most 196,000 a second. So the backlog outlasts
  the entry queue's limit of 1 s. From the eighth second on, p99 is 0.9 to 1.2 s.
- **The return.** Replaying the own log takes 8 to 9 s before the first message. Two snapshots in turn take 12 to 14 s, and the remaining blocks 3.

On one 32-core machine without IFMA, `steady.toml` at half load had a p99 of 864, 492 and 356 ms at 6430b58, and alternately 449, 422 and 344 at 515be6a.
That is no proven gain. CPU time rose by 8% and memory by 26%.

## Lane credit, fewer packets and a memory reserve

`close-outage.toml`, one run for each row. Rows with the same letter share their machines. [The manual](../docs/performance.md) has the three runs of d6706e2 on B.

| Machines, code | Burst p99, ms | Ten killed: p99; refused | Ten return: p99; refused | They vote after, s |
|---|---|---|---|---|
| A, 9d5b2bc | 1,712 | ∞; 5.0% | ∞; 6.4% | 26.7 |
| A, f40dc25: lane credit, shared verification, fewer copies from terminals, the fetch scheduler | 1,622 | 5,440; 0.6% | 4,325; 0.1% | 17.6 |
| A, with optimistic tips at a bare quorum (dropped) | 1,458 | ∞; 2.7% | ∞; 17.9% | |
| B, 6792ebb: also the [memory reserve](memory-reserve.md), a floor on link rates, shedding by the own queue | 1,114 | 1,810; 0 | 3,179; 0 | 19.2 |
| B, with snapshots every 5 s instead of 15 (dropped) | 1,122 | 1,737; 0 | ∞; 3.0% | 24.6 |
| B, d6706e2 with half of `min_served_bytes_per_s` (dropped) | 1,262 | 2,589; 0 | ∞; 2.9% | 28.8 |

With ten down, every machine has an idle core, and the slowest survivor sets the pace, because every vote is needed.
While the ten return, the survivors send a mean of 104 to 112 MB/s, against a limit of about 115. Serving them more slowly only prolongs that.
So the next step is to send them fewer bytes, and to fetch during the 4 to 5 s of log replay.

`swings.toml` on B, in the order of the runs. 9d5b2bc is the code that had 134 and 246 ms on earlier machines, and misses the 5 ms target here.
The loss phases are slower than before in every run. We did not isolate that.

| Code | 5 ms | 50 ms | 200 ms | Jump with loss | 200 ms with loss |
|---|---|---|---|---|---|
| 6792ebb | 161 | 249 | 680 | 901 | 680 |
| 9d5b2bc | 164 | 255 | 623 | 827 | 643 |
| d6706e2, median of three | 185 | 281 | 651 | 938 | 746 |
| 9d5b2bc | 174 | 283 | 999 | 864 | 672 |
| d6706e2, a fourth run | 137 | 268 | 664 | 885 | 688 |
