# Packets at the client port

## Problem

The largest bank has a quarter of the terminals. Each request cost its host 4.0 packets, so 150,000/s filled a tunnel of 145,000
packets a second with the client port alone. A receipt of a block with 4,096 entries has about 1,390 bytes, and does fit one segment.

## Options

| Option | Result |
|---|---|
| Delay TCP's acks | Linux delays an ack by about 40 ms on a local path. A terminal sends every 270 to 670 ms. Not built. |
| QUIC | Has the same acks. Not built. |
| Leave out what the terminal knows of a receipt | 6% of its bytes, and no packet. Not built. |
| Spread the terminals | Costs each a round trip. Kept for the excess only. |
| One datagram each way, with keys exported from the TLS session | Chosen. The receipt is the ack, and a hedge is the retransmission. |

Seven replicas and one load host of six cores, 3,333 terminals of which two thirds are bank 0's, one run each:

| 25,000/s | e0bf45b | 7a4dda4 |
|---|---|---|
| Packets a second on the load host | 93,500 | 53,800 |
| Packets a second on bank 0's host, links included | 72,800 | 41,800 |
| Cores of bank 0's client threads | 0.53 | 0.36 |

## What failed

The first version had only a rate limit, and read its socket in an ordinary task. At 83,000/s the load host's run queue starved
that task, the socket dropped 149,000 receipts, and their hedges kept the host saturated after the load had ended. TCP had
recovered from the same overload in 2 s. The reader now drains its socket, and a connection has at most 8 unanswered datagrams, so a
lossy path returns to TCP.

The second version left every loss to the hedge. With ten replicas killed at 150,000/s, large blocks made bursts of receipts that
overflowed the largest bank's interface queue, and reported delays suppressed the hedges: p99 was 3.3 s, with the slowest 1% spending
3.9 s between reply and terminal. Replies are now paced, and a gap in the replica's numbers repeats the pending requests over TCP.
That host dropped up to 36,000 packets a second, and its bank alone exceeded 1.9 s, so `max_packets_per_s` also fell from 64,000 to
48,000. The repetition has a directed test. None of the three changes has been measured on the hosts.

## Off by default

A bank will not accept a record layer that no library provides, so the default is TLS over TCP again. QUIC was not built: quinn limits the
ack delay that a peer may request to the larger of 25 ms and the round trip, so it would send the same four packets.

The datagrams stay behind `client_port.accepts_datagrams`, and a terminal uses them only with its own bank. One binary, with and without the setting:

| | TCP | Datagrams |
|---|---|---|
| 31 hosts at 200,000/s, one run each: p99 | 877 ms | 684 ms |
| The largest bank's host: requests a second at its port, the rest being redirected | 15,500 | 21,800 |
| Its packets a second, links included | 95,000 | 76,000 |
| Its client threads' time for each request | 28 µs | 26 µs |
| One machine at 36,000/s, three runs each: cores of the load | 4.9, 4.9, 5.0 | 4.1, 4.2, 4.3 |
| Cores of all client ports | 3.1 to 3.4 | 2.5 |
