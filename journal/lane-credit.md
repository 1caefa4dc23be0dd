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
