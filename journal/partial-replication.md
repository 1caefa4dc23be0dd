# Partial replication and send windows

Unless a line says otherwise, figures are p50 / p99 in ms from single runs of 6 to 20 s a phase, on 31 six-core virtual
machines with emulated delay, 40,000 terminals and 1 KB requests. Two runs of one build differ by 20% or more at p99, and
other changes were merged between the runs, so only large differences mean anything.

## Problem

Every replica received, verified and stored all 1,024 bytes of a transfer. The hosts carry about 113 MB/s each way in
1,450-byte packets and 265 MB/s in 8,900-byte ones. At 60,000/s p99 was over a second, and 150,000/s was not held.

| For each request and replica | `full` | `partial` |
|---|---|---|
| Batch bytes received, computed | 995 | 457 |
| Signatures verified, computed | 0.97 | 0.39 |
| Disk bytes, measured | 1,150 | 610 to 640 |

| Load, packet bytes, round trip | e0bf45b (`full`) | d208921 (first `partial`, and new links) | cfdaeca |
|---|---|---|---|
| 60,000/s, 1,450, 5 ms | 260 / 1,139 | 132 / 226 | 99 / 190 |
| 60,000/s, 1,450, 50 ms | not run | 245 / 504 | 244 / 446 |
| 60,000/s, 1,450, 200 ms, after a step from 50 | | | 623 / 1,073; 700 to 830 from the fifth second |
| 100,000/s, 1,450, 50 ms | | collapse | 319 / 889 |
| 150,000/s, 8,900, 50 ms | 18% refused | 381 / 991 | 463 / 1,327 |
| 200,000/s, 8,900, 50 ms | 40% refused | 610 / 1,892 | 795 / 2,736 |

## Format

A header without holders has the encoding of version 1, so `full` batches and heartbeats cost nothing more and old batches
keep their digests. An extended header starts with position 0, which no batch has. A flag in the top bits of the position
or the timestamp would not do: a faulty member can reach any value of either.

The compact form is plain Borsh, 101 bytes. Varints would save 14 of them and an index for the key 29, which is 2% and 4%
of the traffic. An index would also make decoding depend on the ledger's state.

The first version compared the forms only by the digest of the compact *encoding*. A review found that a version 1 request
whose creation time has the nonce flag encodes to bytes that decode as other requests, so a faulty owner could have made
holders and the others execute differently. Equal digests prove equal forms only if the encoding is injective.

## Must the leader hold every lane?

The plan said yes, to save a message delay. Stage means, with `holding_leader_round_trip_us` at its default and at 0:

| | Leader proposes vouched tips | Leader holds every lane |
|---|---|---|
| 60,000/s, 5 ms: proposal + vote; total | 28 + 4; 99 / 190 | 14 + 19; 107 / 287 |
| 60,000/s, 50 ms | 55 + 5; 244 / 446 | 24 + 17; 240 / 399 |
| 150,000/s, 50 ms | 131 + 13; 463 / 1,327 | 95 + 84; 549 / 1,556 |
| 200,000/s, 50 ms | 795 / 2,736 | 6% unanswered |

The wait only moves from the proposal to the vote, where every block waits for the tenth ack of the slowest of 31 lanes.
So at first the leader held every lane only on long links. `latency.md` has the better comparison that extended it to short ones.

## Hedging collapsed the cluster

The first version replaced every holder that missed its timeout, and voters fetched a full form after 25 ms. At 100,000/s
a replica's egress rose from the expected 55 MB/s to 135, and the run did not recover. The links' retransmissions had a
part in that too. Congestion makes holders late, and each remedy added copies. Now a holder is replaced at once only if it
is silent, and nobody serves the full form of a certified batch. Hedges were under 0.2 MB/s at that load afterwards
(`sent_message_bytes`).

Ranking slow peers by their latest timeout let two crashed members of seven become holders again under 15% message loss:
35% of requests were refused in the mempool's test. They are now ranked by the age of their window first.

## Send windows

The receiver used to guess whether a missing batch was queued, with five rules and a detector. Now it always fetches, and
the sender refuses. Behind a queue of 80 or 300 ms a replica receives under 8% or 3% second copies (`windows.rs`).

| Tried | Result |
|---|---|
| Probing a late window with any requested batch | 7% of all bytes in a simulated overload. A batch in flight is now resent only once deliveries have stopped |
| Lateness relative to the measured round trip alone | That includes a shared queue, so responses were about 25% of the egress in a real overload under `full`. Windows are now also late while the links report an egress queue. Not measured again |
| Late windows while half of the lanes are slow to be certified | Lost batches cause that too, and need fetches: an outage of 10 s did not heal within 3 s |
| A margin 16 ms smaller, so that no fetch of a queued batch is served | Repair under 15% message loss became too slow. So a queue within that band, near 40 ms, still gets up to 60% second copies, until they lengthen it past the band |

## The next bottleneck was forwarding

cfdaeca is slower than d208921 at 150,000/s. In every second one lane, a different one each time, sent two to three times
the mean. Senders see each other's forwards a round trip late, and all chose the same lane. With a term for each sender's
own share, the busiest lane of a quarter second fell from 205-322% of the mean to 130-170% in the mempool's harness.

On the hosts, with `fixed:zyzzyva` at 30f4602, every request was saved in each of these phases:

| Mode, load, packet bytes, round trip | p50 / p99 |
|---|---|
| `full`, 60,000/s, 1,450, 5 and 50 ms | 319 / 963 and 385 / 913 |
| `partial`, 150,000/s, 8,900, 50 ms | 346 / 729 |
| The same with ten members down | 549 / 872 |
| `partial`, 200,000/s, 8,900, 50 ms | 487 / 2,589 |

At 200,000/s the busiest lane still sends 1.6 to 1.9 times the mean. The slowest 1% of requests lose 1.7 s before their
entry replica handles the proposal, while the median is 37 ms: that replica lags behind the cluster.

## Not built

- **Smaller acks.** They are 4.4 MB/s at 60,000/s, 12% of the egress. A shorter digest is not collision resistant against
  the lane's owner, and a replica needs the whole digest to fetch.
- **Erasure-coded payloads.** A request's signature covers the hash of all its bytes, so f + 1 members need them all anyway.
  A request version that signs the hash of its remittance would lift that bound.

## Equal digests did not imply equal requests

A holder checked that the compact digest covers the encoding of the requests that it had verified. That assumes that the encoding
decodes to the same requests. It did not for a version 1 request whose `created_at` starts with the byte 0x80, which an encoded id
reads as the nonce flag. The stream then shifted by eight bytes, and one valid request decoded as two unsigned ones, or not at all.
One faulty owner could so make the other members execute different input than the holders. The simulator passes batches without
encoding them, so only a review found it.

A partial batch with such a request is now malformed, and a correct owner replicates that batch fully.
