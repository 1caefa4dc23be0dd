# Rate control on the links

## Problem

A link must ignore 5% random loss and a jump from 5 to 200 ms, and still yield at a real bottleneck. A loss-based
controller fails the first. Any window fails the second: one sized for 5 ms blocks for a whole new round trip. So the
controller limits a rate, and starts at 16 MB/s, above what a link normally needs.

The figures come from the virtual-time harness in `crates/network/src/link/tests/simulation.rs`: one sender, 30 links,
500 Mbit/s offered, and a shared drop-tail queue of 50 ms.

## Attempts

1. **React to every signal** (growing round trip, or 20% loss), with parity whenever the pacer has tokens. Congestion loss
   raised the parity, which raised the loss: 9 to 42% of the bytes were retransmissions. At 20% random loss the rate
   collapsed to 10 of 166 Mbit/s.
2. **Pause redundancy after a decrease, and keep the queue estimate across it.** Retransmissions fell to 1 to 2% at 50 ms.
3. **Treat loss that survives three decreases as random.** 20% loss then carries the full load. The first form took a full
   buffer for random loss, because a queue that fills in one interval looks like a new route: 238 Mbit/s were sent into 60.
   It now requires a round trip near its minimum.
4. **Real hosts.** On virtual machines the batch p99 was 136 ms where the vote p99 was 11, and 2 s where it was 220. Stalls of a
   host looked like congestion, and batches then waited in our own pacer. We tried undoing a first decrease when the queue drained,
   and faster growth up to the recent peak rate. Neither was enough: stalls recur, so they counted as repeated congestion.
   Both were removed.
5. **Confirm first.** Signals must persist for 0.7 s before the first decrease. This is the choice.

Capacity falls briefly every 2 s, and is 1,100 Mbit/s otherwise. Batch delay p50 / p99 in ms:

| Link and dip | Attempt 4 | Fixed 16 MB/s | Attempt 5 |
|---|---|---|---|
| 50 ms; 150 ms at 50 Mbit/s | 66 / 368 | 3 / 280 | 4 / 290 |
| 50 ms; 400 ms at 300 Mbit/s | 49 / 378 | 4 / 399 | 5 / 514 |
| 200 ms, 2% loss; 150 ms at 50 Mbit/s | 576 / 3,025 | 6 / 448 | 6 / 311 |
| 200 ms, 2% loss; 400 ms at 300 Mbit/s | 749 / 3,481 | 8 / 560 | 8 / 761 |

## What it costs

A permanent bottleneck, measured from 3 to 9 s after it appears, in Mbit/s:

| Round trip | Bottleneck | Sent | Goodput |
|---|---|---|---|
| 5 ms | 400 | 375 | 349 |
| 50 ms | 400 | 410 | 359 |
| 50 ms | 200 | 207 | 185 |
| 50 ms | 60 | 68 | 49 |
| 200 ms | 400 | 462 | 360 |
| 200 ms | 200 | 266 | 136 |

It yields, but less cleanly than attempt 2, and at 200 ms it overshoots by 15 to 33%. It is not fair to TCP flows that
share the bottleneck. When the data fits but its parity does not (600 Mbit/s, 2 to 5% loss), the load is carried, but each
new trial of parity builds a queue: the batch p99 is 1.3 to 1.6 s. Set `redundancy = false` on such a network.
