# Lane credit, and why a burst and an outage were slow

## Problem

On 31 machines, `close-outage.toml` saved 67,000 and 103,000 requests in the first two seconds of its step to 150,000/s. After ten were
killed, up to 3.4% were refused. The suspects were the lane's slow start, the forward and send windows, and the links' rate control.

## Trace

From the sampled stages and the machines' counters of three runs at 6ad88cc, and the link logs of one at f40dc25.

| Observation | Conclusion |
|---|---|
| In the step's first 2 s a machine already sends 74 MB/s, against 70 later. Requests wait 9 to 23 ms for their batch, and 300 to 420 ms in `vote` and `commit`. | No window or pacer holds the step back. All suspects were wrong. |
| Idle CPU falls to 0.9 of 6 cores, against 1.5 later, and every local stage takes several times as long. The epoch's conditions show the new load after 2 s. | The machines run the burst at the short interval of 60,000/s. System time is also 0.45 cores higher, from page faults: touching 1.6 GB beforehand later took the p99 from 1,737 to 1,098 ms (one run each). |
| After the kill, the slowest requests spend over 2 s before their batch is sealed, with no recorded forward. | Inferred from the code: once the live lanes were full, the dead ones were the only targets for 3 s, and hedging waited 800 ms more. |
| The entry queue served 31 own requests for one of each other bank, and predicted its delay from the last 250 ms. | Inferred too: the banks that had failed over were refused first, at any dip. |
| With ten down, most seconds have links that queue for 0.2 to 2 s in our own pacer, at limits down to 0.1 MB/s, also towards fast machines. | A link's controller took a stall of the sender for the capacity. A bare quorum needs every link. |

## Changes

Unless stated, figures are from tests in virtual time.

| Change | Its own gain |
|---|---|
| The batch and block interval is at least a quarter of the median lane's queueing delay | Not isolated, and not visible on 31 machines (1,622 against 1,712 ms). It is the probable cause of the step's gain below, where CPU for each request fell from 35-38 to 28-29 µs. |
| Forwards leave a silent target | Simulator, 4 of 13 killed, with a first form of the row above: p99 541 to 479 ms |
| In an outage the entry delay may be 2.5 s, and is not predicted | A dip to 38% of the load for 3 s refuses nothing |
| Longer queues get more service, and their lanes up to 1.4 windows | The windows' part, in a first form of that test: p99 2,544 to 2,271 ms. The backlog alone takes 1,900. |
| A link keeps 80% of its peak rate for 1 to 2 s | After a dip of 0.5 s, the slowest batch takes 471 ms instead of 1,444. A real bottleneck on one path overflows for up to 2 s longer. |
| A member whose links queue far more than the median sheds terminals and its share | Not measured |
| Lanes advertise their free window and spare share | No gain by itself. It replaces each sender's meter of each lane's load, a randomised score with four weights, and two of three derived windows. |
| Each replica learns its egress | With a tenfold interface, below |
| One propagation estimate for each link | No change in the jumps. It replaces two estimates and their resets. |

The send windows, the lag of targets and the limit on a target that has failed stay. Only the sender can see a slow path or a faulty target.

## Results

One run of 6792ebb on 31 machines saved every request, with a p99 of 1,114 ms in the burst, 1,810 with ten killed and 3,179 at their return.
It also had the memory reserve and changes to terminals, verification and catch-up.

13 replicas and the load on 28 cores of one machine without IFMA, 50 ms, a step from 20,000 to 52,000/s, which is near its capacity. Three alternating runs:

| | d95e19e | 18b741f |
|---|---|---|
| Burst: saved/s | 39,877, 37,885, 38,640 | 47,228, 47,564, 49,062 |
| Burst: p99, ms | 4,112, and twice over 1% refused | 1,810, 2,310, 1,188 |
| Four killed: refused | 0, 1.0%, 3.6% | 1.8%, 0, 0 |

The same commits in the simulator, with 13 replicas, `standard-frames.toml`, shortened phases and one seed. p99 in ms:

| | Before | After |
|---|---|---|
| `swings.toml` at 45,000/s: 5, 50, 200 ms; the jump with loss | 112, 193, 504; 623 | 111, 195, 500; **791** |
| The same with a tenfold interface and 16 cores | 77, 165, 477; 635 | 67, 135, 371; 549 |
| `liars.toml`: equivocation, flood. Nothing is refused. | 330, 211 | **385, 350** |

`overload.toml` with 10 simulated replicas peaks at 167,000/s, against 153,000. At three times that load it saves 122,000/s, as before, which misses 90%:
the model charges a refused request as many packets as a saved one. Latency is normal 5 s later.

Seven replicas on one core, with terminals that ignore `busy`, stopped saving in a flood of 150,000/s. Without blocks the flood counted as a stall, so all of it
was verified. Exhausted CPU now counts as an overload, which left stalls of 3 or 4 s in three runs. With a pause in reading after each refusal, three runs
saved under 1,500 only in the first second, and 3,500 to 12,400 afterwards. With other processes on that core, a stall still lasted 7 s.

## Tried and dropped

| Option | Result |
|---|---|
| An interval from the own lane's delay | Withholding owners stretched theirs, and the leader's differed from the voters'. Under loss p99 rose from 582 to 647 ms. |
| That interval under `leaderless` | Rounds keep their clock, so only acks came later, and the learner left the protocol. |
| An entry delay of 2.5 s at all times | Recovery from five times the capacity took 6 s instead of 2 or 3. |
| Lowering the learned egress when the whole cluster queues | An overload erased it. |
| Learning more egress whatever the CPU load | 85 instead of 106 ms at half the executors' capacity, but 116 after an overload, while terminals are still away from home. That failed the recovery test. A step needs the CPU reserve, so the gain was given up. |
| Advertising half of the free window | Forwards filled the window, and a small bank lost 5% in an overload. A quarter of the window is held back instead. |

## The detailed rules at bcc580e8

[The manual](../docs/lanes.md) has the outline. These are the constants and special cases, for 31 members.

### Forwarding

The share evens out the egress. Under `coded`, a request costs its lane about 14 copies, and its terminal's replica about 6. Each replica may send 1.1 times the mean, and *forwards* the excess.
At 60,000 a second, a replica with 500 keeps all and offers room for 2,330 more. One with 8,000 forwards nearly all, but still answers its terminals.

Forwards go to the lanes with the shortest paths to the leader, in proportion to their spare shares. Each lane grants its senders max-min fair parts of its window, and declines any excess unverified.
A forward costs a message delay, so a replica raises its share while its links and CPU stay below 40%. A slow one lowers it, and one whose links queue also redirects its terminals.

A forward ends only when it has executed. If a later one executes about a round trip sooner, or its target is silent for 350 ms, it also goes to another lane, and finally to the own one.
That covers slow, crashed and censoring targets, while a stall of all lanes causes no copy. A request in two lanes executes once.

### A burst

A lane's *queueing delay* is its time to certification beyond the links' least round trips. Batches and blocks follow at a quarter of the median lane's, up to 50 ms, since fewer leave more for requests;
`leaderless` keeps its clock. Above 300 ms, including execution, the window shrinks to what executes in time. Execution shows a large step too late, so a window also grows only as fast as its batches are acked.
While the CPU is exhausted, it holds at most what executes in 2 s.

### Overload

A bank is *overloaded* if its requests have waited for `max_queueing_delay_us`, 1 s by default, or would at their recent rate. The client port then answers `busy` before it verifies a signature,
until the wait is 150 ms, and terminals slow down. Administration and queries always pass.

- Below capacity, a step of the load, a longer round trip or loss refuses nothing. The lanes with the longest waits get up to 1.4 times the others' window.
- Until 20 s after failed members have returned, requests may wait 2.5 times as long.
- While no block executes and CPU time is left, nothing is refused until the entry queue is full. A request that expires there gets `busy`.
- Each bank gets at least 1/n of the capacity, and a member that floods forwards at most what a large bank gets.

**The first 3 s of a threefold overload save only 60 to 85% of the later rate**, because latency grows and refused requests still cost packets (measurements).

### Limits

A faulty owner ignores its window, so receivers enforce limits too. These are one lane's defaults, with which all lanes use at most about 1.7 GiB.

| Limit | The owner | A receiver |
|---|---|---|
| 24,000 requests, 26 MB and 500 batches a second | Forwards or queues the excess | Delays writing and verifying beyond 1.25 times the rate |
| 12 MiB of unexecuted batches | The same, with a reserve for controls and heartbeats | Stores 1.5 times that, 3 times if proposed or weakly certified, and always what the next block needs. Keeps 12 MiB of party copies. |
| An operation of 2,048 bytes, and 96 for each member | Refuses a larger one | Neither logs nor acks its batch |
| Its share in an overload | Shrinks its window | Acks a flooding lane only up to half of the median lane's backlog |
| An entry queue of 93 MiB, at most half for one bank, and as much for forwards | Refuses | |
