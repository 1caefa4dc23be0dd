# Choosing the replication mode and `leaderless`

## Problem

`leaderless:full` saves up to two message delays over `zyzzyva:partial`, and collapses where that does not. The limit is unknown,
and on the test machines it is one of packets in a tunnel that no process can see. `trading-day.toml` was written before any of this.

## What was tried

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

## Why the targets are missed

A phase's p99 allows 160 ms of a 16 s phase to be slow, and one decision takes longer than that. So a phase that starts with a step
has about the p99 of the previous arm, whatever follows. Staying on `partial` avoids that and gives up the whole gain. Choosing the mode
for each batch, by its owner and without agreement, would react within a batch interval. It was not built.
