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

## Off by default in 0.2.0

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

## Noise, on by default

| Protocol | Verdict |
|---|---|
| QUIC datagrams, quinn-proto | Two packets only if the caller breaks the ack delay that quinn advertises. Not built. |
| DTLS 1.3, dimpl 0.10 | Its certificates are ECDSA only, so it cannot use the pinned Ed25519 keys, and its pre-shared keys need DTLS 1.2. Not built. |
| `Noise_NNpsk0`, snow | Chosen. The pre-shared key is exported from TLS, so the session inherits the pinned key and ML-KEM. |

Noise leaves the header, the replay window and loss recovery to the application, so those are still ours. The handshake costs two packets, as the
path probe that it replaces did.

Reading the old code showed three more faults. Its limit of 1,452 bytes did not fit a 1,450-byte packet. A receipt outgrew it with a reference or
a large block; it now omits what the request holds, and fits up to 16,384 entries. And only a hedge recovered a lost request. Repeating on a
timer would copy every request in a stall, so the terminal polls: one small packet each way tells which of its requests are lost.

One session on virtual time behind the link emulator, with 1,000 requests at four a second:

| Path | Datagrams | Repeated on TCP | Sent only on TCP |
|---|---|---|---|
| No fault | 2,002 | 0 | 0 |
| Receipts take 4 s | 1,988 | 0 | 10 |
| 10% reordered by 300 ms | 2,144 | 28 | 0 |
| 2% lost and 5% reordered | 2,119 | 51, within 1.7 s | 2 |
| 30% lost and 5% reordered | 945 | 229, within 2.1 s | 577 |
| Blocked for 60 s | 1,496 | 9, within 2 s | 253 |

The first version of the poll shortened the deadlines of the requests that it confirmed, so polls never stopped in a slow cluster (2,228 datagrams).
