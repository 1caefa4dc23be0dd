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

## Overload at the terminals

The collapse above had four causes.

| Cause | Change | Evidence |
|---|---|---|
| The window starts at 12 MiB, and shrinks only after a late execution | Slow start. The runs below clocked it by full certification, and it now uses the weak one. | A fixed initial window failed a step from idle at 200 ms, so it is a rate. No view change at twice the capacity, against 13; other packet size. |
| A late send window passed one probe for each queueing delay, whatever the batch | A batch younger than twice that delay is presumed queued; an older one is served | Second copies to a backlogged peer: 3 to 15% of its bytes before, none now |
| `Busy` came after a request had waited a second, and throttled only if it ended the request | The queue's length predicts its delay; any `Busy` that shows an overload throttles | Second row below |
| Terminals filled their sockets before any answer arrived | They defer a surge while earlier requests are late | On virtual time, 3,063 copies instead of 6,322. Third row below. |

The load generator no longer signs a request that its client refuses. If the generator is late, the throttle is judged at the request's due time.
Such a request still counts as offered and refused.

The machines of [capacity.md](capacity.md), whose peak is 210,000 to 215,000/s. One run each. An overload lasts 7 or 8 s, between phases of 100,000/s.

| Code | Offered/s | Saved/s in the first 3 s | Later | 2 to 5 s after the end | 5 to 7 s after |
|---|---|---|---|---|---|
| Replica changes only, 12 load hosts | 1,000,000 | 97,930 | 177,483 | 90% not saved | 88% not saved |
| Also the throttle, 16 load hosts | 460,000 | 108,595 | 222,530 | p99 272 ms, 0.13% refused | |
| | 1,150,000 | 16,286 | 190,179 | 14% not saved | 1.5% not saved |
| Also deferral (69760d1) | 440,000 | 127,243 | 213,648 | p99 332 ms, 0.09% refused | p99 279 ms |
| | 1,100,000 | 100,821 | 219,691 | p99 420 ms, 0.03% refused | p99 397 ms |

The wrong guess was that the replicas collapse. With 8,900-byte packets they executed 200,000/s throughout the first run, while the largest bank's port
spent ten seconds refusing what its terminals had written in the first three.

The first 3 s still save only half of the peak. Until the terminals have slowed down, their packets fill the tunnels of the replicas' hosts and of the
load hosts. Overload with 1,450-byte packets was not run again on hosts; the simulator's test of it now passes at five times too.

## A short queue with a long delay

The delay limit applied only above 64 KiB of queued requests, but lanes are limited by cost. In the simulator's seed 74128 a lane could
verify 28 signatures a second, and a key change has 11. A new one arrived every 300 ms and left every 393 ms, so each expired in a queue of a few KiB.

The minimum is now the cost of 64 KiB at the lane's byte rate. With the default limits that is 60 payments of 1 KB (computed), about as before.
A request that expires in the queue is dropped. One that arrives expired is still ordered: dropping it too would answer every retry with
`busy`, and its terminal would never get the rejection.

## The first three seconds

The target of 90% is still missed. `payment-overload.toml --rate-scale 0.3` with 13 replicas on 10 cores saved 20,400/s in the first 3 s, and 28,800 to 31,800 later: 64%.
The load generator took a third of the cores. Simulated hosts with 31 replicas saved 82% of their later rate, and lost nearly all of the rest in the first second.

Receipts lag by the growth of the latency, so 90% allows it to grow by only about 0.3 s. In the real run, requests waited 16 ms in the entry queue and 2.5 s elsewhere,
mostly in sockets, before their seal and in ordering. So the controller sees an overload of the cores late. Single simulated runs:

| Tried | Result |
|---|---|
| A growth delay of 60 ms instead of 200, a third of the initial rate, a target of 150 ms, a prediction after 100 ms | Up to 9% more in the first 3 s with 7 replicas on full links, and nothing with 31. Not kept. |
| At most one large block in each poll | Overloaded executors kept 94 to 101% at twice the capacity, against 92 to 97%, but only 87% at five times. Not kept. |

## Refusing at the port, and tighter windows

The port's limiter was then built. Each receipt earned 1.25 admissions, and a request without one got `Busy` while the port's samples were older than a limit. The tighter window held
what executes in 0.7 or 1 times the target latency, not in 2 s, while the cores or the links were full. These are saved requests a second, in the first 3 s of a threefold overload and later.

| Variant | 13 replicas on 10 cores of a busy machine | 31 simulated hosts, in thousands |
|---|---|---|
| Unchanged | 21,100; 34,500 | 172, 174; 201, 199 |
| Window 0.7 | 22,200; 34,400, with slower growth too | 174, 179; 228, 222 |
| Window 1 | 19,800; 29,100 | 178, 180; 211, 208 |
| Port, from 250 ms | | 173; 242 |
| Port, from 400 ms, and a tighter window | 23,100; 35,100 | 170; 239 |
| Port, from 250 ms, and every delay shortened | 21,400; 32,400 | 177; 248 |

Each figure is one run. **No variant raises the first 3 s by more than 10%, and 90% looks out of reach.** Nearly all of the loss is in the first second, before any receipt can show an overload.
In the real runs, latency rose from 0.13 s to at least 0.55 s outside the entry queue, which alone costs a sixth of 3 s. The load generator took 3.4 to 4.2 of the 10 cores, and 1.2 before.

The simulated later rate did rise, by 12% with the window and 20% with the port, but was measured for only 3 s. Neither is in the product. With overloaded executors, windows of 0.35 and 0.55 cost 10% of the throughput,
since small blocks leave the core idle for each message delay. And the port's limiter would also refuse during a step below capacity, or after ten crashes, which was not tested.

The earlier 16 ms in the entry queue was a misreading: the stages `forward` and `seal` include that wait.

The tests of overload counted receipts for 6 s, in which one block can hold a tenth of them. Equal behaviour gave 2,412 to 2,847 a second. The slope of the count gives 2,647 to 2,685.
