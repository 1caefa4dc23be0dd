# Outages and shallow buffers

## Problem

Release 0.6.0 took every run of more than three lost packets for an overflowing buffer. Two ordinary networks lose packets in runs for other reasons.

- **Outages**, as in a change of route. A series of runs confirmed a bottleneck, each cycle took the already limited delivery rate for the
  capacity, and the rate fell without end. With 31 replicas at 200 ms and 5% loss in bursts, 41% of 10,000 requests a second were refused.
- **A buffer of about 1 ms**, as in a carrier's shaper. A burst held 8 ms of the rate, so its tail was dropped at any mean rate, and the same spiral followed.

The link figures are from the virtual-time harness in `crates/network/src/link/tests`: one sender and 30 links. Delays are one-way, in ms.

## Outages must not limit the rate

Two changes, with no new state machine:

1. A long run is an overflow only if the least recent delay is above the base by the queue threshold. A full buffer delays what it keeps.
2. One sample raises the estimate of heavy loss by at most 3 points. No ack arrives during an outage, so one of any length is a single sample,
   while a bottleneck loses packets in every sample. The estimate of the queue already had such a bound.

## Repetitions

That ended the collapse, but seven real replicas still had a p99 of 1,106 ms against about 500 with independent loss. A vote needs the
batches of all lanes, so one of them is nearly always waiting for a retransmission. Parity cannot help, since it follows its sources within 20 ms.

A link that has seen an outage therefore sends its urgent fragments again, one outage later. Receivers of 0.6.0 already discard duplicates.
A code across time would halve the overhead at twice the delay, but needs a new frame and a longer window; it was not built.

| 200 ms, 138 Mbit/s offered | 0.6.0: goodput | No false limit: batch p99 | With repetitions |
|---|---|---|---|
| 5%, independent | 138 | 105 | 105 |
| 5% in bursts of 50 ms | 27 | 364 | 165 |
| 1% in bursts of 50 ms | 138 | 332 | 161 |
| 10% in bursts of 50 ms | 10 | 428 | 172 |
| 5% in bursts of 5 ms | 43 | 323 | 131 |
| 5% in bursts of 200 ms | 138 | 501 | 501, not repeated |

Both new columns deliver all 138 Mbit/s. A false outage doubles the traffic, so the evidence is strict: the lost packets left over at least 4 ms,
and no packet near them was delayed. A paused receiver or tunnel fails the second test. Repetitions also need twice the load to fit in 75% of the capacity.

With 31 real replicas on one idle machine of 32 cores, `scenarios/burst-loss.toml` ran three times for each build, both without LTO. Figures are p99 in ms.

| | Independent loss | First 3 s of the bursts | The next 15 s |
|---|---|---|---|
| 0.6.0 | 827, 598, 598 | 2,507, 1,311, 1,139 | 67%, 46% and 61% refused |
| Now | 676, 659, 676 | 1,352, 877, 868 | 750, 733, 717; none refused |

Seven replicas at 3,000 requests a second ran once with other values, on shared cores. At 200 ms, independent loss had 496, 10% in bursts of 20 ms had 758,
and 5% in bursts of 150 ms had 995. At 50 ms, 5% had 253 if independent, and 334 in bursts of 50 ms.
That build repeated only for outages of up to two thirds of the round trip. The whole round trip is better: with bursts of 150 ms, the harness's batch p99 fell from 441 to 264.

## Shallow buffers

The delay shows nothing here. What differs from random loss and outages is *which* packets are lost: never those that leave an idle interface.
Each link counts its losses among these leading packets and among all, and the egress sums the evidence without its f strongest links.
It then sends bursts of 0.5 ms, and cuts their rate until the evidence ends.

| Queue of 1 ms, 40 ms | 0.6.0: batch p99 | Now | With a queue of 50 ms |
|---|---|---|---|
| 3 links, 21 of 200 Mbit/s | 159 | 24 | 23 |
| 30 links, 67 of 600 | 232 | 23 | 23 |
| 30 links, 259 of 2,500 | 146 | 27 | 23 |
| 30 links, 259 of 500 | Collapses to 76 Mbit/s | 35 | 31 |
| 30 links, 259 offered to 200 | Delivers 20 Mbit/s | Delivers 175 | Delivers 190 |

Four real replicas with 16 kB requests confirm it, one run each. Behind the kernel's `tbf` with 24 kB at 200 Mbit/s, p99 was 169 ms against 151 unshaped; 0.6.0 had
610 and 807 against 176. Behind the emulator at 300 Mbit/s it was 157 against 163 with a deep queue, and 220 against 196 beside two busy loops.
Seven replicas on a heavily loaded machine had 467 against 289, and 1,769 against 226. The cause was not traced: a late timer lowers the rate of short bursts, but that machine also gave 1,303 with a deep queue.

What failed on the way:

- **Halving the rate and raising it by 1% a second.** The last few percent of overflow take seconds to prove, above all beside 5% of other loss, and
  the rise kept returning there. A cut now goes straight towards five times the delivery rate, where pacing costs little, and stays.
- **More samples** from a relative definition of leading packets, with one for each link and frame. Detection became slower in most cases.
- **A deep buffer that is full before the first sample** also shows no delay. The cuts then held the rate at the capacity with the buffer full, and the votes' p99
  rose from 84 to 297 ms. A cut that cannot go lower now starts the rate controller's drain, after which the queue is visible.
- **Parity ignored the pacer,** and left for 30 links at once. A turn of an eighth of a burst was a single packet, and each ended with trailing parity.
- **A shallow buffer passed for outages** at first, and doubled the traffic for 20 s. A cut now clears the links' outages.

## The kernel

Linux reports success for a packet that the interface's queue drops, unless `IP_RECVERR` is set. With it, an ICMP report about a crashed peer
fails the next send to any other, so a send drains the reports and tries again. A refused burst waits at most 5 ms, since a queue may serve only one slow peer.
Of 500 packets sent at once into a `tbf` of 24 kB, all now arrive, and 96 of the sends wait.

## What remains

- Beside 5% of other loss, a shallow buffer that is more than half used keeps overflowing: batch p99 is 578 to 848 ms at 200 ms.
- A buffer of 0.3 ms holds less than a burst near its capacity, and carries about 60% of it.
- A shallow buffer in front of a single peer is not detected. Its bursts are a thirtieth as long.
- Outages longer than the round trip cost a retransmission, and so do those of the first second.
- These conditions have not been run on separate hosts, whose tunnel may itself drop the tails of bursts.
