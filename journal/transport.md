# The transport between replicas

## Problem

A transfer waits for about five messages in sequence, on links of up to 200 ms with up to 5% loss. On an ordered
stream one lost packet holds everything behind it for a round trip. All 31 replicas must also fit on one 32-core
machine, which leaves the links 3 to 4 µs for each KB.

All figures come from `examples/link_benchmark.rs`. Delays are in ms above the path's own. The machines were shared and noisy.

## Options

- **QUIC streams, one for each message.** Not built. Parity needs shards aligned with packets, and a lost shard must
  not be resent when parity covers it. Streams offer neither.
- **`quic`: QUIC datagrams.** quinn does not report which datagrams were acknowledged, so the link needs its own acks
  and loss recovery. QUIC's then run for nothing, and each datagram is allocated and copied once more.
- **`udp`: the QUIC handshake only.** The same link packets, encrypted with keys from the TLS exporter, as DTLS-SRTP does.
  The price is about 100 lines of packet protection that are ours to get right, and no header protection.
- **`tcp`** and **`mixed`** (control over UDP, the rest over TCP).

### CPU

11 replicas on 6 cores, each with the packet rate of a 31-replica cluster at 60 MB/s, emulated 20 ms, coalescing off.
Three alternating runs.

| Variant | µs for each KB | Batch p99 |
|---|---|---|
| `udp` | 6.05, 6.04, 5.75 | 3.7, 1.8, 1.8 |
| `quic` | 7.81, 7.84, 7.23 | 5.1, 4.2, 3.6 |
| `tcp` | 6.56, 5.09, 6.53 | 6.3, 3.0, 4.9 |
| `mixed` | 7.18, 6.38, 6.88 | 4.2, 17.6, 9.0 |
| `udp`, 8,900-byte packets | 6.29, 4.83, 5.19 | 2.4, 133, 1.7 |
| `udp`, `poll_interval_us = 0` | 7.13, 5.67, 5.47 | 7.4, 13.2, 7.8 |

We expected TCP to cost half as much. With TLS, 12,000 small messages a second, and GSO and GRO on the UDP side, it
does not. The profile is flat: `sendmsg` 29%, sleeping and waking 13%, `recvmmsg` 8%, AES-GCM about 12%. The poll
interval by itself gains nothing measurable in CPU here.

### Coalescing under CPU pressure

Small packets and wake-ups dominate, so a thread that finds itself scheduled late holds control messages to share
packets, and polls less often. 31 replicas on 6 cores, which is just past saturation:

| `max_coalescing_us` | µs for each KB | Batch p50 | Batch p99 |
|---|---|---|---|
| 0 | 3.12, 2.93, overloaded | 14.5, 14.4, - | 233, 97, half undelivered |
| 8000 | 2.97, 2.83, 2.94 | 3.0, 3.6, 3.4 | 112, 16, 8 |

A saturated thread batches by itself, so the cost for each KB hardly differs. Coalescing gets there without the queueing delay.

### Loss

Six virtual machines; the network itself applied 200 ms and 2% loss. 2 MB/s on each link, as in a 31-replica cluster
at 60 MB/s. One run each, range over four receivers.

| Variant | Vote p50 | Vote p99 | Batch p99 |
|---|---|---|---|
| `udp` | 3-5 | 14-25 | 10-23 |
| `udp`, `redundancy = false` | 1-5 | 210-223 | 225-247 |
| `mixed` | 4-7 | 19-32 | 4,205 or more |
| `tcp` | 110-129 | 298-385 | 1,653-3,258 |

Unordered delivery alone removes the median penalty. Redundancy removes the tail.

## Choice

`udp`. It keeps its tail under loss, which TCP does not, for 22% less CPU than `quic`. The others stay behind `transport`.

`quic` later became the default: see `path-mtu.md`. `mixed`, released as `quic_and_tcp`, is deleted: it used more CPU than
`udp` or `tcp`, and had the worst batch p99 under loss.

## Why 150 MB/s stalls at 200 ms with 2% loss

Five or six 8-core virtual machines, one replica each. Their packets pass through a user-space tunnel.

1. **Packet rate.** At 150 MB/s and 1,450 bytes, about 110,000 packets a second each way, the tunnel's process uses 100% of
   one core, and its device dropped 46,000 to 73,000 packets in a run, with no delay or loss applied. Our thread used
   0.8 cores; `thread_count = 2` did not help. 100 MB/s holds.
2. **Byte rate.** With 8,900-byte packets, 150 MB/s holds on a clean link on most hosts. At 200 and 250 MB/s the slowest host
   sent only 100 to 130 MB/s. TCP does not carry 250 MB/s either. When the tunnel also applies the delay, no host sent more
   than 177 MB/s, with or without parity. So 150 MB/s has almost no margin there.
3. **Parity of large packets.** A 50 KB batch is 6 shards of 8,900 bytes and gets 3 parity shards: 150 MB/s becomes 216 to
   238. With 4,200-byte packets it becomes about 205. Both exceed the limit above. With emulated delay and
   `redundancy = false` everything arrived, with a batch p99 of 284 to 405 ms: better than with parity.
4. **TCP itself.** At 5 MB/s on each link, a sixth of the host's load, `tcp` already had a median backlog of 1.6 to 4 s.
   Our guess was the 4 MiB limit of the kernel's send buffer. Forcing 32 MiB did not remove the backlog (1.8 to 3.2 s before), so that
   guess was wrong or incomplete. The cause within TCP is not established.

Hosts also stall for 100 to 400 ms. With delay applied by the tunnel, three identical runs at 60 MB/s had a batch p99 of
12 to 49 ms, 232 to 1,177 ms, and 983 ms or more. Part of that was our rate controller: see `transport-congestion.md`. Its fix was
measured only in simulation. These few hosts carried six to seven times the usual rate on each link, so their
32 MiB queues overflowed after a second of backlog.

## Reconnection

A link is replaced as soon as a new handshake finishes, so nobody waits for a timeout. Time from a restart without a
close frame until both ends are connected: 12 to 257 ms at a round trip of 5 ms, and 310 to 533 ms at 200 ms (8 restarts each).

The first version dialed again when *acks* stopped. Acks are delayed by up to 20 ms and handshake replies are not, so after a
stall a handshake could overtake them and replace a working link. Any authentic packet now counts as liveness.
