# Path MTU discovery, and `quic` as the default

## Problem

Every packet was up to 1,450 bytes, with fragmentation off. Behind a tunnel that carries 1,392, pings and votes passed, so the link
stayed up, and the first full shard was retransmitted for good. One payment file stopped all payments.

## Shards after a fall of the MTU

A message was cut into shards once, for all links. Now each link asks for an encoding when it opens the message, and links with the same
shard length share it and its parity. For messages that are already in flight:

| Option | Verdict |
|---|---|
| Close the link | Not built: it loses every queued message, also when the fall is a false alarm. |
| Always use shards for 1,200 bytes, several to a packet | Not built: one lost packet would take up to 29 shards, and each has a header. |
| Fragment oversized frames below the link | Not built: a second reassembly, with its own limits. |
| Start the message again under its id, with shorter shards | Chosen. |

Shard lengths only fall, so the receiver keeps the shortest that it has seen, and the sender ignores acks of longer ones. A message restarts
only when it must send a shard that no longer fits. The window counts a bound on the padded length that holds for every encoding.
Discarded buffers are charged to the peer's rate limit, or 512-byte shards could make a receiver clear 16 MiB each.

`udp` packets bypass quinn, which therefore cannot see them disappear. Instead of a second detector, `udp` sends QUIC datagrams for a second
after each retransmission. Without that, its test of a fall times out.

Worst batch delay (p99.9) in ms after a fall, 3 replicas, 10 MB/s, one run each on a busy machine. Every message arrived.

| Fall | Round trip | `quic` | `udp` |
|---|---|---|---|
| 1,472 to 1,392 | 10 ms | 30 | 47 |
| 8,900 to 1,232 | 10 ms | 27 | 52 |
| 1,472 to 1,392 | 200 ms | 423 | 454 |
| 8,900 to 1,232 | 200 ms | 423 | 645 |

## False alarms

We assumed that quinn's black hole detector would ignore random loss. It fires after four bursts of lost packets that no later, equally
large packet clears, and batches of uneven length produce that. With 8,900 bytes, 200 ms and 5% loss it fired 61 times in 84 link-seconds,
and its binary search needs eight round trips to return.

- **Declaring losses later** (`packet_threshold` 100,000, `time_threshold` 1.125, 2 or 3) gave 22, 8 and 7 alarms against 19 in that case,
  but 3, 5 and 5 against 3 with 1,472 bytes. It also delays the detection of a real fall. Dropped.
- **Pinning quinn at `packet_bytes` and probing in the link** was not built: quinn would pad or merge packets beyond the real MTU, the handshake included.
- **Making the first probe `packet_bytes`** is the choice. The search starts at the midpoint, so its upper bound is set to twice the distance,
  and larger probes are dropped before the socket. With no cooldown, an alarm costs one round trip of small packets.

Alarms in 42 link-seconds after that, one run each: 0 (1,472 bytes) and 1 (8,900) at 200 ms with 2% loss, 3 and 19 with 5%, 17 and 2 at
10 ms with 2%, and 7 and 12 behind a full queue.

A probe leaves in a system call of its own. On some kernels an oversized segmented send fails with EINVAL, after which quinn-udp stops
segmenting until a restart. That can still happen when the MTU of the local interface falls.

The default is 1,472, since 1,450 less QUIC's headers holds only 1,344 bytes of a shard, not 1,408.

## The cost of `quic`

Changes for CPU time:

1. quinn writes a batch's shards in one call and pads them to one length. Written singly, the shard that carries QUIC's ack is longer, which ends a segmented send.
2. Its buffer goes to the socket without a copy, and a received buffer is copied once, not once for each packet.
3. Its timers and events are polled every 10 ms, and `quinn-proto` is one codegen unit. The process's own samples fell from 4,711 and 4,571
   to 4,406 and 4,211, with the kernel's about equal (two runs, busy machine).

1 and 2 were not measured apart. Cores for each replica at 150 MB/s each way, three alternating runs, before 3. The 31 replicas nearly filled
an otherwise idle 32-core virtual machine, and its host was contended in the second and third round:

| Build | `udp`, Ethernet size | `quic`, Ethernet size | `quic`, 8,900 |
|---|---|---|---|
| 0.1.0 | 0.51, 0.48, 0.55 | 0.84, 0.82, 0.78 (fell behind) | 0.69, 0.61, 0.67 |
| 1 and 2 | 0.52, 0.52, 0.56 | 0.79, 0.87, 0.85 (both fell behind) | 0.58, 0.63, 0.75 |
| And one codegen unit for quinn | | 0.77, 0.83, 0.84 | |
| And fat LTO instead | | 0.76, 0.81, 0.87 | |

No gain exceeds that noise, so LTO was left off. In the same runs `udp` with 8,900 bytes cost 0.43 to 0.55, and `quic` with 32,000 bytes 0.59 to 0.71:
beyond jumbo frames the cost is bytes and wake-ups, not packets. In the end, six replicas at 150 MB/s took 0.58 to 0.65 cores each with `quic`, 0.45 to 0.51 with 8,900 bytes, and 0.44 to 0.51 with `udp`.

The kernel's time is the same for both transports. The difference is quinn's code, spread flat over its packet builder, its map of sent packets,
header protection and frame parsing; no function has 3%. Copies are 7% in all, mostly first reads of cold data. So `quic` stays dearer than
the 0.1 core that we expected, and the remaining levers are larger packets and `thread_count`.

Shards were later replaced by fragments of any length, which a retransmission splits anew: see `erasure-coding.md`.
