# Choosing the replication mode and `leaderless`

## Problem

`leaderless:full` saves up to two message delays over `zyzzyva:partial`, and collapses where that does not. The limit is unknown,
and on the test machines it is one of packets in a tunnel that no process can see. `trading-day.toml` was written before any of this.

## First design: the mode as a part of the arm

| Step | Result |
|---|---|
| Queueing from the reported utilisation, with the load's trend extrapolated by an epoch | On real hosts with 1,450-byte packets it left `full` at 56,000/s, with a p99 of 672 ms. After a step from 5 to 50 ms it went to `leaderless:full` at 60,000/s: 2 s. |
| Take the utilisation at which a queue appears as the limit | Wrong guess, removed. The hosts drop packets while the median queue delay is 4 ms. In the simulator a draining queue set the limit far too low. |
| Latency that the model misses counts as queueing, with the square of the work | Kept for limits that no report shows. It did not prevent the case above. |
| Learn rewards while saturated | After narrow links the cluster stayed on `partial`. Such epochs now teach nothing. |
| Judge `full` at twice the load; three wins to return to it; a standing queue counts as 100% (chosen, together) | Simulated narrow links: p99 3,949 to 532 ms. On real hosts with 8,900-byte packets it changed at 37,000/s, and stayed through four changes of the network. |
| End the epoch on a surge in the log | Not measured by itself. A step from idle to 110,000/s still spent 1.3 s under `full`, because idle links give nothing to extrapolate. A load above 25 MB/s and four times the measured one now suffices; that has only a unit test. |
| `leaderless` by its predicted latency alone | At 600/s and 5 ms on real hosts it tied in the reported p95 and lost in p99, 75 against 61 ms. Reports start at the sealing, and miss the wait for the round. Its score now includes one interval and the slowest lane's delay. |
| Round lags from the start of an epoch | Remote lanes were dropped as 40 to 57 ms late in each first epoch. Lags now count after two round trips; this has not been rerun on real processes. |

The simulator charged the core thread 7 µs for each request, which saturated it at the close under every policy (p99 4 s). The
hosts need under 2.

### Why it missed the targets

A phase's p99 allows 160 ms of a 16 s phase to be slow, and one decision takes longer than that. So a phase that starts with a step
has about the p99 of the previous arm, whatever follows. Staying on `partial` avoids that and gives up the whole gain.

## What an oracle would reach

Taking each phase's best fixed policy, at 65d1104 in the simulator:

| Geometric mean of p99, ms | Oracle | Best single fixed policy | First design |
|---|---|---|---|
| Trading day, 31 replicas | 162 | 190 | 197 |
| Days 1001 to 1020 together, 13 replicas | 141 | 169 | 168 |

Against each random day's own best policy, the oracle gains only 6% on the median day, and the most robust fixed policy is 18% behind it
in its worst phase. A day of four phases often suits one arm throughout. Those two gaps are the portfolio's; the rest was the policy's.

## Second design: a load limit that the lanes apply

A batch's header fixes its mode, so an owner needs no agreement to change it. The learner publishes a limit instead of predicting queues.
That deleted the queueing model, the burst risk, the surge detector and the comparison of rewards across modes.

| Step, each on top of the previous | Result, p99 in ms in the simulator unless stated |
|---|---|
| The limit at 45% link utilisation, the lanes' own fall-back, and `leaderless:partial` as a candidate | Days 1001 to 1020: 58 of 80 phases within 10% of the best, from 44. Median day 0.99 of its best fixed policy, from 1.08. Narrow links on day 1012: 1,196 to 181. |
| Accept a higher utilisation while the latency shows no queueing | 100,000/s on day 1012: 160 to 133. The hosts' figure is a thread's busy share, which collapses at 55%, whereas simulated links are fine at 60%. A bound of 70% let rounds stall, so it is 62%. |
| Stop charging `leaderless` twice for its slowest lane | Slow host of the trading day: 264 to 225 |
| One predictor under all protocols, and no return to `zyzzyva` on a tie | Round lags exist only under `leaderless`, so each protocol looked worse while it ran. The flapping raised the dwell time, which froze `zyzzyva` for the whole evening. 200 ms phase: 545 to 461. |
| Simulated scenarios idle for 1.5 s first, as real hosts do | The night had measured the genesis epoch: 123 against 103. Starting the genesis with `leaderless` gave the same figure, but members of a new cluster start at different times. |
| The forest chooses only the protocol | With the mode in its arms it had 169 pairs to try, which weakened it. It settles within 60 epochs again. |

Ignoring rewards for three epochs after a change of the network was tried and dropped: it delayed the exit from a slow protocol.

## Calibration on 31 hosts

One run at 29955b7 with 8,900-byte packets, in which the four arms alternated every 2.5 s. Each cell is p50 / p99 in ms of one second
within an arm, so differences of 5% are noise.

| Load, round trip | `leaderless:full` | `leaderless:partial` | `zyzzyva:full` | `zyzzyva:partial` |
|---|---|---|---|---|
| 600/s, 50 ms | 122 / 167 | 163 / 214 | 138 / 160 | 141 / 170 |
| 60,000/s, 5 ms | 101 / 209 | 113 / 212 | 112 / 230 | 97 / 189 |
| 60,000/s, 50 ms | 279 / 565, with stalls | 291 / 565, with stalls | 219 / 403 | 214 / 330 |
| 60,000/s, 200 ms | 483 / 635 | 594 / 721 | 586 / 741 | 582 / 696 |
| 30,000/s, 120 ms, 2% loss | 332 / 432 | 334 / 446 | 367 / 494 | 330 / 451 |

- The wrong guess was that `full` is faster whenever it fits. Once the leader holds every lane, `partial` costs it no delay, and halves
  the jitter (3 to 4 ms against 6 to 9). Hence the lower limit under a leader on noisy hosts.
- At 3,000/s and a jitter of 3 ms, `leaderless` lost 14 ms against the model at a round trip of 5 ms, and 30 ms at 50. The factor of
  seven lies between those. It is fitted to one kind of host, and rewards replace it.
- At 200,000/s a trial of `sbft` only added latency, and one stalled epoch lowered the log's load enough to return to `full`. Both now need idle links.
- With 1,450-byte packets, a ramp left `full` at 59,000/s by the utilisation alone, with no collapse.

On the real trading day, links that narrowed under `full` had a p99 of 1,139 ms: the queue built up in the network while the sender's
utilisation stayed low. Falling back on the rate controller's estimate of that queue, at 25 ms, was tried and dropped. With 13 processes
and a cap of 80 Mbit/s, p99 was 1,417 to 1,745 ms with it and 1,376 to 1,696 without, in three runs each. The median fell from 680 to 520 ms.

A scaled simulation shows the learner a twentieth of the bytes. The limits that are stated in MB/s never apply there, so only unit tests
and real runs cover them.
