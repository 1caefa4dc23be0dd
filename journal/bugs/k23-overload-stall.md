# K23: an overload stalled replicas that are short of CPU time

**Found by** a model that tested 6430b58 under load. [An earlier change](../lane-credit.md) had made it rarer.

**Symptom.** Seven replicas share one core, and the load steps from 4,200 to 150,000 requests a second. Almost nothing was saved for up to 7 s.

**Causes.** The metrics of one replica in such a stall, and then the code, showed two:

- Its lane sent 70 MB and refused nothing while no block executed. A window grew with each certified batch, and shrank only after an execution.
- Its core thread ran two or three iterations a second. Terminals could take half of each, and a peer only 300 µs.

The simulator showed no stall: it has neither time slices nor threads that compete for a core.

**Fix.** While the CPU is exhausted, a window follows the rate of execution. The peers' time slices now grow with the iteration too.
With the first change alone, refusals began at once, but one of two runs still reported a stalled lane.

Five pairs of simultaneous runs, on a 32-core machine with a load average of 100 to 190:

| | 399ce94 | Now |
|---|---|---|
| Most consecutive seconds with under 1,500 saved | 7, 1, 3, 3, 7 | 1, 1, 1, 2, 2 |
| Saved a second in the overload | 1,100 to 4,200 | 4,400 to 7,300 |

**Cost.** On a host that is over 97% busy, also with other processes, a step of the load starts from a smaller window. Views still fail in such an overload.

**Tests.** `stall_without_cpu_time_refuses_a_flood_within_a_second`, `peers_keep_their_share_of_a_slow_iteration`.

## Still open

At e7544fb, on an otherwise idle machine, the script failed 2 of 4 runs. The longest stalls were 2, 4, 2 and 3 s. The cause was not traced.

It did not recur on a Xeon of model 207, in two steps with f09f054 and one with the tick's second controller: only the first second of each saved under 1,500.
In that second the verifier took up to twice the core thread's time. f09f054 had 6 and 5 view changes in its steps, and the newer build 1. With no stall to trace, the cause is still unknown.

**The simulator shows such a stall** if execution is the limit. With seven members that each execute 14,000 requests a second, and a step from 4,200 to 142,500, no receipt came for 8.1 s.
The lanes had admitted requests for seconds, and one block held 105,000 of them. Four similar runs had one to five consecutive seconds without a receipt. Whether the real stalls had this cause is unknown.

## An exhausted core thread (partly fixed)

A trace of one lane's window in those runs showed three causes:

- Execution runs on the core thread, so votes waited for it. The window took that time for the leader's, and grew. The other core was idle, so the CPU did not count as exhausted.
- Large blocks arrived in bursts, which the rate of the last 500 ms took for seven times the capacity. So each large block admitted the next.
- The allowance for recent forwards decayed once in each iteration, and so lasted for many seconds.

**Fix.** After an iteration of over 100 ms with own requests pending, a window holds what executes within the target latency and 200 ms more, at the rate of the last 2 s. That limit doubles every 2 s. The allowance decays by time.

In four seeds, with each simulated request standing for 20, the longest time without a receipt fell from 2.1 to 4.9 s, with only the allowance's change, to 0.9 to 1.3 s.

| Earlier attempt | Result |
|---|---|
| Limit the window once a committed batch has waited 100 ms for its execution | No change: the wait precedes the commit |
| Spread a block's bytes over the time since the previous one | No change: several blocks arrive at once |
| No margin of 200 ms | A twofold overload of the executors saved 92% of their capacity instead of 97%, and failed its test |
| Count only iterations of over 200 ms | Gaps of up to 3.1 s |
| Lift the limit after 2 s, or double it every second | The full entry queues then make another block of up to 3 s |

**Cost.** After a pause of its host for 100 ms, a lane follows a step of the load more slowly for some seconds, and the excess waits in the entry queue.

**Tests.** `exhausted_core_thread_limits_the_blocks_of_a_tenfold_load`. `sudden_tenfold_load_does_not_stop_receipts` demands gaps under 2 s in every seed at a weight of 50. It passes since [execution has its own thread](../orderer-and-executor.md), which real processes have not confirmed.
At that weight the least windows, which the simulator does not scale, alone hold 1.4 s of work. At any weight, what the lanes admit before the first slow iteration still makes one block of 1 to 2 s.

## The first block (tried, not fixed)

A model that had not written this code measured the longest gap in that test's four seeds, after [B1553](b1553-large-requests-take-other-shares.md)'s smaller initial window:

| Variant | Gaps in seconds |
|---|---|
| The product | 2.5, 1.9, 3.9, 2.1 |
| Least windows scaled by the weight, which is nearer to real hosts | 1.2, 1.2, 1.3, 3.1 |
| A window grows by at most twice the rate of execution, instead of the rate of certification | 1.8, 1.9, 1.8, 2.0 |
| Both | 1.0, 1.2, 1.8, 1.6 |

The bound by execution was not kept. A twofold overload then saved 2,494 to 2,740 of 2,800 requests a second, which fails `overloaded_executors_keep_their_throughput_and_recover`.
