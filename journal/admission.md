# One admission controller

## Problem

Five congestion detectors shed 3% of a large bank, shrank windows and restricted lanes, all after verification. In the
simulator, seven replicas on 40 Mbit/s refused requests at half their capacity, with a p99 of over 4 s, 7 s after an overload.

## Choice

One window keeps the excess in an entry queue, and only that queue's delay refuses. A false reduction of the window then
costs latency, but no request.

| Tried | Result |
|---|---|
| A target of 100 to 200 ms, judged by the oldest batch | Refused up to 30% below capacity at 15% loss. Now 300 ms, judged by the fastest batch. |
| Raising the target when a reduction does not help | p99 in overload rose above 1.2 s, and the loss test still failed |
| Rates in progress time | Long blocks inflated the rate, which lengthened the blocks |
| A target from the measured round trip | On real hosts it includes the queue (30 ms became 2.5 s), so the window never closed. The simulator does not show this. |
| Holding all lanes to 1.5 windows | Deadlock: voters did not ack a proposed tip. A vote now overrides the limit. |
| One pacer for own requests and forwards | Small banks kept 17% of their load. With their own pacer they keep all. |
| Telling terminals that the cluster queues | Duplicates in lanes fell from about 10% to 2%, and goodput rose from 1,213 to 1,359 a second |
| Slow growth after 2 or 3 s of overload | No clear gain with real processes, and a bank fell to half its share. Removed. |
| Certified tips for lanes that queue | View changes in 7 s of overload fell from 9-12 to 2 (one run each, on a busy machine) |

## Results

One run each, on 31 six-core hosts, at a314851 with the own pacer. With 8,900-byte packets and the default policy, every request was saved:

| Phase | p50 / p99, ms |
|---|---|
| From idle to 110,000/s | 379 / 3,686. The cluster began it under `leaderless` with `full`. |
| 150,000/s | 375 / 868 |
| With three flooding members | 528 / 1,524 |
| With the leader killed | 363 / 766 |
| 60,000/s, ten members equivocate, corrupt and forge | 215 / 496 |

The earlier refusals under those ten members never appeared in the simulator, so their cause is not isolated. The suspects
are both gone: a storm of failover handshakes, and one executed request declining a whole forward.

Overload misses its goal of 90% where packets are the limit. With `full` and 1,450-byte packets the peak was 47,900/s. Twice and five
times that saved 76% and 80% of it, and had not recovered 8 s later. Each host dropped 4,000 packets a second, views
changed every second, and about a quarter of the egress was fetched copies. That run preceded the last row of the first table.

In the simulator's tests, links and executors keep over 90% at both loads. Packet limits keep it at twice the
capacity, but only 30 to 75% at five times, depending on the variant. Refused requests use the same interface. Overloaded verifiers recover
slowly there, and have no test. Ten two-core hosts collapsed before the fix of the round trip, and were not measured again.
