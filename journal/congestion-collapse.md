# Congestion collapse on separate machines

## Problem

The first run of `steady` on 31 virtual machines (8 cores, 1,450-byte packets, commit 09222d8) saved 22,000 of 60,000
requests a second, with a median of 18 s. The same build held the load with 16,000-byte packets (p99 471 ms).

These hosts pass every packet through a single-threaded user-space tunnel. It was 60 to 75% busy at the 52,000 packets a
second each way that 60 MB/s needs, and saturated near 145,000 in total. The largest bank's host also carries four packets
for each of its 15,000 requests a second. Several hosts had 10 to 50% of their CPU time stolen at any moment. So some
replica was always at its limit, and the system answered that by sending more:

| Amplifier | How we knew |
|---|---|
| A congested receiver sees acks before their batches, and fetches second copies | One host received 145,000 packets/s while the mean was 70,000 |
| Late forwards return to the own lane, which broadcasts them 30 times | The largest bank sent 106,000 packets/s and dropped 42,000 more |
| Parity for congestion loss | 8 to 14% loss on the largest bank's links without any emulated loss; 146 MB/s sent against 99 with `redundancy = false` |
| Acks are lost in the same bursts, so delivered packets are sent again | Counters: 200,000 to 490,000 retransmissions for each replica in a 16 s run; inbound packets rose by half |
| All terminals of a slow replica leave, and return within a second | Load hosts at their file limit, with a send lag of 1.7 s; no recovery 40 s after a burst |
| The lane's window was released in full as soon as the queue was short | A 3 s sawtooth between 0.3 and 1.9 s of latency in the mempool's overload test |

## What we tried

Each row is one 12 to 16 s run at 60,000/s and 20 ms, unless it says otherwise. The hosts' noise changed between runs by more
than most effects, so only large differences mean anything.

| Change | Packets | p99 |
|---|---|---|
| Start | 16,000 | 471, 253 ms |
| Lane share 1.1 times the mean egress, not 1.5 times the mean load | 16,000 | 222 ms |
| And 12 ms intervals and acks, not 5.6 and 4 | 16,000 | 174 ms |
| The same | 1,450 | 1,704 ms |
| And small messages coalesced for 5 ms | 1,450 | 991 ms |
| And no redundancy | 1,450 | 627 ms |
| `transport = "tcp"`, and `"mixed"`, on the start's code (TCP then uses 60,000-byte packets) | | 844, 897 ms |
| Fetches wait behind a backlog, excess on the own lane is limited, no parity on burst loss | 1,450 | 1,466 ms; `latency` no longer collapses at 50 and 200 ms without loss |
| Receive packet steering on the hosts | 1,450 | 3,916 ms: no gain |
| 4,000 control packets/s instead of 10,000; and a 1.5 ms poll interval | 1,450 | 3,539 and 1,573 ms: no gain |
| Every congested replica sheds terminals with `Busy` | 1,450 | **Worse:** 7% refused. All hosts were near their limit, so moving terminals only added handshakes. Now only a large bank sheds. |
| The same at 150,000/s and 50 ms | 16,000 | 1,827 ms with 39 of 2.4 million refused. Before, 28% were not saved. |
| Interface queue of 20,000 packets instead of 2,000 | 1,450 | 774 ms and no retransmission, against a collapse in the run before it |

Wrong guesses: that the leader or the protocol was at fault (the learner's own prediction was 85 ms throughout); that
fetches were the main excess after the first fixes (counters showed 2 to 12% of batches, and retransmissions at 25% of packets).

## Liars beside one slow link

The first rule postponed fetches for as long as f + 1 streams were late. Liars can supply f of those: they withhold vouched
batches, and repeat an old one so that their streams seem to flow. One slow correct link then kept a replica from ever fetching
the withheld batches, and from taking forwards back (reproduced with 7 mempools and a link 200 ms late). If that link is a
congested sender's, it is slow for every receiver.

| Option | Verdict |
|---|---|
| Ignore repeated batches | A liar sends one new batch every 0.5 s instead |
| Require 2f + 1 late streams | Never met while f members are down |
| A fixed limit | Either long for liars or too short for a deep queue |
| Twice the lateness of the (f + 1)-th latest stream, plus 0.5 s (chosen) | That lateness is at most a correct owner's, and grows with a real queue. Tested on virtual time only. |

The other thresholds hold. A lying replica's `Busy` moves only its own terminals. With one correct replica that is busy or
one congested link, liars can make terminals report `Busy` after one answer, or make a large bank refuse 3% of its requests.

## Choice

- A replica's lane share counts its terminals' packets, so the largest bank forwards nearly everything.
- Intervals start at 0.3 ms for each member, acks follow the batch interval while no vote waits for them, and control
  packets share one rate limit.
- No second copies while the own ingress is backlogged; no redundancy on a congested link; an ack range is repeated 32 times, not 5.
- A congested large bank sheds a quarter of its terminals at a time, and they return slowly.
- A reduced lane window is released only after 1.5 s without queueing.
- The deployment page asks for a long interface queue.

`docs/performance.md` has the resulting figures.
