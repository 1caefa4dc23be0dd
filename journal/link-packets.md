# Packets, waits and threads of the links

## Problem

With 1,450-byte packets, 60,000 requests a second had a p99 above 1.1 s at a round trip of 5 ms, and 156 ms with 8,900 bytes. The test
hosts pass every packet through a user-space tunnel with a queue of 2,000 packets. At low load, each link also held a vote for 3 ms
after any other message.

Unless stated otherwise, figures are from one 4 s run of `link_benchmark` on 31 four-core virtual machines, as the median over the hosts.
Delay and loss were emulated. Delays are in ms above the link's fastest vote. Hosts lost up to half their CPU time, so tails are noisy.

## The hardware limit

`udp_ceiling`, all to all, each way at once:

| Packet bytes | Sent/s | Received/s, median host | Worst host |
|---|---|---|---|
| 1,450 | 60,000 | 59,700 | 57,300 |
| 1,450 | 80,000 | 79,400 (115 MB/s) | 69,600 |
| 1,450 | 100,000 | 94,500 | 61,600 |
| 8,900 | 30,000 | 29,600 (264 MB/s) | 12,600 |
| 8,900 | 40,000 | 37,300 (332 MB/s) | 11,100 |

The tunnel's thread is then full. The links carried 90 MB/s with 1,450 bytes and 240 MB/s with 8,900 on the median host, which is 78 and 91% of
the rates without backlog, but the slowest hosts fell behind. An intake of 300 MB/s is at the limit of a good host.

## What a replica sends

Real replicas at 60,000 requests a second under `partial`, 1,450 bytes, commit a9ef283, median host, packets a second:

| Link | Full | Short | Link's acks | QUIC's own | Parity | Retransmitted | All |
|---|---|---|---|---|---|---|---|
| 5 ms | 21,300 | 9,300 | 8 | 0 | 0 | 0 | 30,800 |
| 200 ms, 2% loss | 22,400 | 6,900 | 41 | 4 | 7,300 | 12 | 36,400 |
| 200 ms, 5% loss | 22,300 | 6,800 | 45 | 27 | 9,000 | 33 | 38,300 |

The first row's 38 MB/s would fill 25,900 packets, so the links are 19% above the minimum. The rest buys prompt votes.

## Changes

| Change | Before | After |
|---|---|---|
| Messages and acks packed back to back, not one shard to a packet: packets/s for 33 MB/s of batches and 12,000 votes/s | 34,300 | 31,100 |
| Parity over packets (`erasure-coding.md`): the same at 200 ms and 5% loss | 51,300 | 39,900 |
| Burst pacing and the overflow limit (`transport-congestion.md`): 130 MB/s offered; retransmissions/s, and the votes' p50 | 41,200; 2,207 | 10,200; 67 |
| A second thread, at 33 MB/s with 5% loss: the batches' p99, and cores | 44; 0.72 | 20; 0.91 |

A token bucket for short packets replaced the fixed 3 ms. The poll interval now applies only after 64 wake-ups in quick succession, and
the thread's timers have no slack. Before, the emulator released a packet up to 0.3 ms late; now a busy thread is up to 0.1 ms late.

## Wrong guesses

- **That packing would save CPU time.** It did not: 0.47 cores against 0.44 at 33 MB/s, and 0.63 against 0.54 at 135 MB/s with 8,900 bytes,
  where the larger budget sends more short packets. The profile is half kernel. No function of ours or of quinn has 3%, apart from parity.
- **That the packet is the unit of cost.** The burst is. With `control_packets_per_s = 15000`, 3,800 fewer packets a second saved 0.37 cores
  in the tunnel and the link thread together, about 100 µs each. The votes' p50 rose from 3.8 to 6.1 ms. Real replicas gained nothing (p50 112 against 114 ms), so it stays at 30,000.
- **That wake-ups matter.** A poll interval of 500 instead of 100 µs changed neither CPU time nor delay.
- **That QUIC's acks were a second layer worth removing.** Running quinn's timers before the last packet of a burst lets them share it.
- **That one packet for data and acks is harmless.** After a fall of the MTU a busy sender then sent no packet small enough to arrive, and
  its peer replaced the link. A link now pings while its data draws no ack.
