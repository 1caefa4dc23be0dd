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

## One controller for the egress

That controller limited each link, but the bottleneck is usually the replica's own interface. Thirty limits cannot put a vote before another
link's batch, or a batch before another link's bulk data, and the learner needed the capacity before a queue stands. Each link also needed to
ramp above 16 MB/s. Steps, in the same harness with 480 Mbit/s of batches offered:

1. **One-way delay, no limit at first, and a cycle of drain and probe,** for the egress and again for each link. The round trip had
   included the peer's own queue. Goodput rose to the figures below, but each probe overflowed the buffer: the votes' p99 was 167 ms at 50 ms.
2. **Capacity from dispersion.** The first form sampled the last packet before each ack, usually a vote, and read 35% for a true 94%.
   Sampling large packets reads 91 to 93%, and 78 to 87% with the jitter of 200 ms. Pacing at that capacity took the p99 from 167 to 57 ms.
3. **Noise must not limit.** Until a bottleneck is confirmed, the pacer uses an upper bound that two thirds of the links support.
4. **A quantile of raw delays follows single links,** because their offsets are arbitrary. Fifteen slow peers then slowed the others.
   The quantile is now of each link's growth since its queue was last empty.
5. **Real hosts.** A tunnel behind the emulated delay shows no dispersion, and its queue fills within one interval. Overloaded replicas sent
   up to 155,000 packets a second. So bursts are always paced, and a repeated overflow holds the rate near its recent peak at once.
   That halved the retransmissions of the first 2 s in the harness. The utilization also counts the link thread's time.

Steady state in Mbit/s, with the earlier controller's goodput from above (500 offered). Headers take 5%.

| Round trip | Bottleneck | Sent | Goodput | Earlier | Votes' p50 / p99 above the path's own, ms |
|---|---|---|---|---|---|
| 5 ms | 400 | 403 | 379 | 349 | 8 / 32 |
| 50 ms | 400 | 405 | 379 | 359 | 17 / 46 |
| 200 ms | 400 | 413 | 377 | 360 | 16 / 53 |

At 94% of a cap, batches take at most 14 ms above the path's own, and nothing is lost.

Weaknesses:

- A cap that appears below the load causes loss for about half a second at 50 ms, and for over a second at 200 ms.
- At 200 ms, a probe or a saturating bulk transfer still overflows a 50 ms buffer: 2 to 3% of the packets are sent again.
- Where the data fits but its parity does not (600 Mbit/s, 200 ms, 2 and 5% loss), the batch p99 is 0.45 and 0.65 s, against 1.3 to 1.6 s before.
- It is still not fair to TCP.

## The detailed rules at bcc580e8

[The manual](../docs/links.md) has the outline. These are the constants and special cases, for 31 members.

A link has no slow start, so a step of the load or of the round trip waits for nothing. It sends in paced bursts, and lowers its rate only
on evidence of a bottleneck: a growing one-way delay, repeated overflows of a buffer, or heavy loss. It then drains the queue, and probes
upwards until the limit is needless.

A broadcast also measures the capacity, before any lasting queue forms:

```text
sent       ||||||||                  500 KB within 2 ms
arrived    |  |  |  |  |  |  |  |    over 8 ms, so the bottleneck carries 500 Mbit/s
```

What most links see at once is at the replica's own interface, and limits them together. Anything else limits one link,
and only if it lasts: a link keeps 80% of its peak rate for one to two seconds, because a stall of either host looks like a slow path.
The metric `egress_ratio` is the send rate over the measured capacity, or the network thread's share of time if that is higher.
The thresholds are in `crates/network/src/egress`, and the journal has the alternatives.
