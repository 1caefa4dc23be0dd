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
the rates without backlog, but the slowest hosts fell behind. In those two runs one host ran another load by mistake. An intake of 300 MB/s is at the limit of a good host.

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
the thread's timers have no slack. By the code, the emulator still releases a packet up to one poll interval late: 0.1 ms at low load, 0.5 ms
at 60,000 requests a second, and 2 ms on a saturated machine.

31 replicas on one dedicated 32-core machine, 5 ms, three alternating runs of 8e654e9 and 4054897. Cores include the benchmark itself.

| Load | Votes' p50, ms | Cores for each replica |
|---|---|---|
| Idle | 0.7-0.8 to 0.6-0.7 | 0.10 to 0.03-0.04 |
| 0.7 MB/s and 14,000 votes/s | 2.2-2.3 to 0.5-0.6 | 0.28-0.31 to 0.54-0.58 |
| 35 MB/s | 2.2-2.4 to 2.9-3.0 | 0.41-0.45 to 0.48-0.51 |
| 135 MB/s, 8,900 bytes | 3.0-4.6 to 1.0-1.3 | 0.60-0.69 to 0.76-0.77 |

So prompt votes cost CPU time. The poll interval then became a tenth of the short packets' interval (570cf94). By itself that took the
third row from 0.54-0.55 to 0.40 cores, on another such machine.

## End to end

31 six-core hosts, 60,000 requests a second, 1,450 bytes, `fixed:zyzzyva:partial`. One run each, with phases of 6 to 10 s whose p99 in ms includes
the changes of conditions at both ends. Forwarding and the terminals' hedging were rewritten after these runs.

| Commit and settings | 5 ms | 50 ms | 200 ms | 2% loss | 5% loss |
|---|---|---|---|---|---|
| a9ef283, one thread | 221 | 475 | 954 | 1,450 | 1,434 |
| After 090e9ff, one thread | 295 | | 1,262 | 1,876 | 1,352 |
| The same, two threads and preventive parity | 227 | | 827 | 1,237 | 1,622 |
| The same, one thread, preventive parity and a budget of 15,000 | 305 | | 1,851 | 1,679 | 1,860 |

One thread was 80% busy under loss, and up to 98% on slow hosts, so large hosts now get two. Preventive parity showed no clear gain here, but did in `latency.md`.
The median host retransmitted under 40 packets a second. The tail lay mostly in the waits for a proposal and for votes, and its cause was not isolated.

## Wrong guesses

- **That packing would save CPU time.** It did not: 0.47 cores against 0.44 at 33 MB/s, and 0.63 against 0.54 at 135 MB/s with 8,900 bytes,
  where the larger budget sends more short packets. The profile is half kernel. No function of ours or of quinn has 3%, apart from parity.
- **That the packet is the unit of cost.** The burst is. With `control_packets_per_s = 15000`, 3,800 fewer packets a second saved 0.37 cores
  in the tunnel and the link thread together, about 100 µs each. The votes' p50 rose from 3.8 to 6.1 ms. Real replicas gained nothing (p50 112 against 114 ms), so it stays at 30,000.
- **That wake-ups cost the same everywhere.** On the separate hosts, a poll interval of 500 instead of 100 µs changed neither CPU time nor delay.
  On one machine it saved a quarter.
- **That QUIC's acks were a second layer worth removing.** Running quinn's timers before the last packet of a burst lets them share it.
- **That one packet for data and acks is harmless.** After a fall of the MTU a busy sender then sent no packet small enough to arrive, and
  its peer replaced the link. A link now pings while its data draws no ack.

At b8e1939, with those rewrites, the default policy and default settings, one run saved every request. Its p50 / p99 was 573 / 741 ms at 200 ms,
655 / 1,098 with 2% loss including its first second, and 684 / 872 with 5% after that. The jump from 50 to 200 ms had 627 / 918.
Under loss the links' hops were hardly slower (to the leader, p50 112 against 109 ms). The median rose in the wait for a proposal, from 17 to 124 ms.

## The detailed rules at bcc580e8

[The manual](../docs/links.md) has the outline. These are the constants and special cases, for 31 members.

### Guarantees

| Property | Rule |
|---|---|
| Size | Up to 16 MiB. A larger message is logged and dropped. |
| Delivery | At most once, in any order. A lost packet delays only the messages in it. Within one priority, messages leave in the order queued. |
| Reliability | A message arrives unless the link closes, is replaced, or its queue is full. |
| After a drop | `Receiver::handle_connected` runs after each connection, and after a full queue has drained to half. The caller then resends. |
| Shares | `Control` goes first. Peers share the rest of a full uplink equally, and one that downloads gets a third more. The `tcp` transport leaves the shares to TCP. |
| Isolation | A slow peer fills only its own queue. |
| Failure | A link closes after 3 s without an acknowledgement. A restarted peer is connected again within 0.25 s plus 2 round trips, however long it was down. |
| A Byzantine peer | Holds at most 20 MiB of incomplete messages for each priority, and 10 MiB of parity and its sources. Packets above its rate limit, or above 8,000 messages a second, are dropped. A malformed frame closes its link. An invalid signature in its batch or forward closes it for 2 s, doubling to 16 s. |
| A flood of handshakes | Each thread accepts 50 a second from anyone. A peer that proves its configured address has its own allowance. Another cluster's handshake fails, because the ALPN name holds the cluster id. |

### Packet size

A link starts with payloads of 1,200 bytes, and searches for the largest size up to `packet_bytes` that its path carries. With
`packet_bytes = 8900`, a peer behind jumbo frames gets that size after one round trip. One behind plain Ethernet gets about 1,450, and the
log says `discovered the path MTU`. The metric `member_packet_bytes` shows each result.

If the MTU falls later, the link searches again and splits the lost fragments anew. That delays messages by a few round trips, and loses none.

### Packets

A host is limited in packets as well as in bytes. So a link sends everything that is queued as one burst, in which only the last packet is short:

```text
| ack | vote | batch ........ | batch ..................... | batch ... |
  full packet                   full packet                   short packet
```

A busy replica sends one burst in each tick. The metric `sent_packets_total` counts each kind of packet.

### Loss

A packet counts as lost only when a later one is acknowledged, so a stall or a longer route causes no retransmission. A retransmission
costs a round trip. To avoid that, a link that measures random loss adds parity packets, from which the receiver restores what is missing:

```text
sent       1  2  3  4  P  5  6  7  8  P  9  P     P     P
received   1  2  -  4  P  5  -  -  8  P  9  P           P
restored               3                    6, 7
```

| Link | Data packets for each parity packet |
|---|---|
| 200 ms, 5% loss | About 5 |
| 200 ms, 2% loss | About 8 |
| 50 ms, 0.1% loss, under load | About 20 |
| Over 120 ms, no loss | 8, because the onset of loss is seen a round trip late. `preventive_redundancy = false` saves those 15% of the bytes. |

There is no parity for `Bulk`, for losses in long runs, or near the link's capacity, where it would cause more delay than it saves.

Reordering is not loss. Once a packet that counted as lost has arrived, the link lets packets be overtaken by up to 30 ms. quinn itself
discards a packet that more than 128 others have overtaken.

### The emulator

`Network::set_link_conditions` changes real packets before they reach the socket, and needs no privileges.

```json
{ "peers": [{}, { "delay_us": 100000, "jitter_us": 5000, "loss_ppm": 20000 }], "bandwidth_mbit": 500, "isolated": false }
```

| Field | Effect on what this replica sends |
|---|---|
| `peers[i].delay_us`, `jitter_us` | One-way delay, plus a uniform extra of up to the jitter. Packets keep their order, also when the delay falls. |
| `peers[i].loss_ppm` | Independent loss of each packet. **Not applied to TCP connections.** |
| `peers[i].reordering_ppm`, `reordering_delay_us` | Delays that share of the packets further, so that later ones overtake them. Not applied to TCP connections. |
| `peers[i].max_packet_bytes` | Drops larger UDP payloads, as a tunnel does. |
| `bandwidth_mbit` | One drop-tail queue of 50 ms, shared by all peers. |
| `isolated` | Drops everything, in both directions. |

A busy thread releases a delayed packet up to a twelfth of a tick late, and at most 2 ms. The lab and the benchmarks use the emulator.
