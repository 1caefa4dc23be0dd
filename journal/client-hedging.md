# Hedging and moving by measured latency

This replaces the rules of `client-retries.md` and `client-failover.md`.

## Problem

A host that lost 42% of its CPU kept its terminals at a p99 of 1.3 to 2.6 s, because each late receipt raised its timeout. A large
bank was spread by refusing 3% of its requests. And the old rules relied on thousands of terminals sharing one budget and one set
of suspicions. Real terminals are separate machines: each would have had 50 retries a second and needed 11 `Busy` answers. So the
lab's and the simulator's terminals now share no measurements, and on load hosts no connections.

## Which latency is normal

| Option | Result |
|---|---|
| TCP's estimator for each replica | Follows any gradual slowdown. Not built. |
| Send some requests to the standby alone | Adds a round trip to more than 1% of requests. Not built. |
| A baseline that falls freely, and rises only by the time since the last copy of a request | Chosen. Neither replica can inflate that sample. |

On virtual time, 100 independent terminals send 1.5 requests a second each. Ordering takes 140 to 210 ms, the standby is 50 ms
away, and the home replica's receipts fall behind at a constant rate. The cells are p99 in ms over the first 20 s.

| Lag, ms each second | 5 | 20 | 100 | 500 |
|---|---|---|---|---|
| Burst of 3 hedges, a probe after 3 to 19 late requests | 298 | 475 | 301 | 301 |
| After 3 to 11, and each lost hedge delays the next by a fifth | 298 | 414 | **773** | 303 |
| Burst of 4, after 3 to 11, no such delay (chosen; random arrivals) | 298 | 396 | 304 | 304 |

The second row seemed clever, but the delay grew as fast as the lag, so every hedge lost narrowly. A replica that orders nothing
still wins every race, since it is nearer and delivers the standby's work. It held a p99 of 3.9 s in a simulator test until an answer
one ordinary latency after a hedge counted as four late requests.

`slow-host.toml` on 31 + 12 six-core hosts, 8,900-byte packets, default policy, one run at 494682e:

| Slow replica | Its bank's p99, ms | Other banks' p99, ms |
|---|---|---|
| None | | 309 |
| 3 | 342 | 297 |
| 0, the largest bank's | 541 | 299 |

## The storm that the first version caused

The first version made a copy free whenever a later request had overtaken it, and believed a stall only while no receipt arrived.
It passed every test on virtual time. On the hosts, a leader crash at 150,000/s stopped blocks for 7 s. The backlog then drained
unevenly, so most requests were overtaken. Each terminal made 18 handshakes, ports reached their connection limit, replicas spent 1.3
cores on reading old receipts, and the cluster had not recovered 25 s later. An overload ended in the same way.

The wrong guess was that evidence against one replica is rare. In a backlog there is evidence against every replica. Also, replies
in datagrams did not count as progress, so ports reported false stalls instead of redirecting.

| Change | Reason |
|---|---|
| A hedge uses only an open connection; one search for each terminal opens others | A handshake costs about 14 packets |
| A port reports a delay from sampled requests, not from the absence of replies | A slow cluster is as common as a stalled one |
| A port declines a hedge while its own requests of that age wait | A step of the round trip had doubled the lanes' bytes for 2 s. A terminal cannot know that the cluster is slow, but its standby can. |
| Under a reported delay a search takes a step every 5 s, and doubles | A stall under 8 s needs almost no handshake |

These were measured together, on virtual time. With queues of 0 to 2 s that differ between replicas, 60,000 requests caused
13,283 copies and 293 handshakes before, and 2,484 and 23 afterwards.

The price: a terminal cannot tell ten faulty replicas that report a delay from a real one. They can hold it for 24 s instead of 5,
if they are its first ten. `Busy` from the home replica and the standby also ends a request, if the terminal has had a receipt in the last 30 s.

## After the fix

The same hosts, 50 ms, one run each.

| Run | Result |
|---|---|
| Leader killed at 150,000/s (near a314851) | All saved. p99 766 ms, and 860 ms for the leader's bank. |
| Ten killed at 150,000/s (0ece6be) | Their banks' p99 was 1,679 ms. The others' was 3,818 ms, from [lost receipts](client-datagrams.md#what-failed), and 66 requests were unanswered 4 s after the end. |
| 300,000/s, then 1,000,000/s offered (0ece6be) | 189,000/s, then 168,000/s saved. Not recovered 10 s later, since the load hosts were 16 s behind. |

## The load generator

Its profile is flat: signing is about 15%, and the rest is mostly cache misses on thousands of idle terminals, and wakeups. Datagrams,
one timer and no join handle for each request, and a thread for each 6,000/s instead of 2,000/s were measured together, with 31
replicas at 30,000/s on one 32-core machine without AVX-512: 95, 94 and 131 µs a request at e0bf45b, and 71, 69 and 81 µs at 00f3774.
Sleeping 0.5 ms before each park gained about 5% more and was left out.

Fewer threads went too far there. At 70,000/s the replicas took 28 cores, each load thread got 0.27, and the send lag reached 8.5 s.
`recovery.toml` at `--rate-scale 0.25` saved every request, but lagged by 7 s in one phase, probably because one thread held the largest bank.
So a thread beside replicas takes 2,000/s again, which gives up part of that gain there, and every thread has a share of each bank.

Twelve six-core hosts offer 300,000/s with a send lag of 18 ms at p99, and do not reach 1,000,000/s. The throttle acts only after
`Busy`, which came seconds late, so most requests were still sent.
