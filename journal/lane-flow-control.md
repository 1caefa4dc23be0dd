# Flow control, forwarding and fetching

Figures are from the tests in `crates/mempool/tests/lanes`, in virtual time, with 7 replicas whose lanes have a tenth of the
default limits. Each "without" removes that one mechanism, and makes the named test fail.

| Mechanism | Test | With | Without |
|---|---|---|---|
| Congestion window | `overload_is_refused_…`: twice the capacity | p99 453 ms, full throughput | 2,717 ms |
| Restricting flooding lanes | `flood_above_capacity_…` | p99 154 ms, none refused | 2,214 ms, 94% refused |
| Take-back needs a later confirmation | `round_trip_jump_…`: 5 to 200 ms | no duplicate, none refused | 127 duplicates, 922 refused |
| Barring a target | `dropped_forwards_…` | p99 63 ms | 326 ms |
| Withdrawing optimism | `lane_that_sends_only_to_the_leader_…` | p99 111 ms | 162 ms |

These are steady states. In the first seconds p99 is 1.3 s under the overload and 2.5 s under the flood, because the
full windows fill before congestion is detected.

## Windows

A window must cover about a second at the lane's rate, for 200 ms round trips with loss. At 5 ms the same window is seconds
of queueing, so a fixed size cannot do. Refusing whenever the oldest batch is too old would empty the pipeline before it
admits again. The window therefore follows the executed rate times a target latency, but only after the delay has stayed
high over executed blocks. A leader change produces no blocks, and refuses nothing.

The first target was the detection threshold itself, and p99 under overload was 828 ms. Half the queueing allowance gives 453 ms.

Backing off has a price: correct lanes shrink and flooding lanes do not. Rate limits do not help where capacity is below
f lanes' rate. Hence receivers hold a lane with a far larger backlog than the median to the median.

Receivers delay what exceeds a rate instead of dropping it. A drop would punish a correct sender for a burst after an
outage, and the window already bounds memory.

## Take-back

A timeout from the measured round trip misfires when the round trip jumps, since the estimate lags by at least one new
round trip. A fixed minimum of 400 ms would make every censoring target cost that much. As in TCP's RACK, a forward now
counts as lost early only if a later one was confirmed. My first test passed without this guard, because its round-trip
estimate followed the jump at once; it now stays stale for 400 ms.

Confirmation waits for the batch to be vouched. Receipt is one delay sooner, but a liar could show the batch to the sender alone.

## Closing a gap

At n = 31 and 150,000/s, a replica that had missed 700 ms was still 110 blocks behind 600 ms later. Three faults were fixed
together, after which it is level by then:

- Sources were ranked by the time of the last request. All requests of one turn tied, and went to the same three peers, whose quotas ran out.
- Every request went to three peers. Such hedging is now limited to 200 a second.
- After a full 2 MiB response the next part waited for the retry timeout. The requester now counts the response's weight.

## Two corrections: distance and deliberate waits are no queue

The window's base round trip now restarts at a jump, and the threshold for a queue includes two batch intervals. Together, in the simulator
(`swings.toml` with 260 ms for 200, 13 replicas, `fixed:zyzzyva:partial`, rate scale 0.02, one seed), p99 of the jump fell from 2,507 to 717 ms.
The jump with loss had 4.9% refused, and now has a p99 of 844 ms. The calm phases moved by under 6%.
