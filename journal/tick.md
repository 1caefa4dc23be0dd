# The tick: one frame for each peer

## Problem

At f09f054, a block cost each of 31 replicas 11.7 ms of fixed CPU time, in 150 bursts. A model with one frame for each peer and tick took 1.3 ms, in 30.
Five mechanisms traded delay for CPU time, each on its own signal: the learner's stretch of the block interval, the threads' sleeps, the verifiers' group delay,
the links' coalescing and their budget for short packets. Commit 997c8a82 is the last with them.

## Design

[The manual](../docs/architecture.md#the-tick) has the stages. They are in the `replica` crate, so the simulator runs them too.

| Question | Choice | Reason |
|---|---|---|
| One thread for links and state machine? | No. The core thread owns the tick, and the links' threads wake for it. | At 150,000/s they already took 0.49 and 0.73 cores. The single thread was not built. |
| Aligned ticks? | No | Replicas on one machine would all wake together. Not measured here. |
| Timeouts | Half of both ends' intervals is added to each round trip | No timeout needs a rule of its own. |
| The links' own measurements | The kernel's receive time, up to one interval back | A drifting phase would otherwise look like a growing queue. |

## Result

An idle 32-core machine without AVX-512, 31 replicas, `learned`, logs on tmpfs, and the workload of `payment-steps.toml` in steps of 2 to 5 s.
Three alternating runs of 997c8a82 and c1774e5e, which differ only by the tick. Every check passed. In the first run of 997c8a82, the machine waited longest for its host.

| Offered/s, round trip | Figure | Before | With the tick |
|---|---|---|---|
| 600, 5 ms | p50; p99, ms | 33, 30, 29; 60, 42, 52 | 34, 35, 33; 47, 55, 45 |
| 10,000, 5 ms | p50; p99, ms | 195, 99, 107; 348, 181, 210 | 146, 137, 174; 230, 202, 241 |
| 20,000, 20 ms | p99, ms | 1,253, 358, 307 | 422, 404, 414 |
| | µs for each transfer and replica | 52.9, 42.2, 42.7 | 38.9, 39.3, 38.5 |
| 30,000, 20 ms | p99, ms | refusals, 1,090, 922 | 877, 885, 795 |
| | µs for each transfer and replica | 47.3, 32.0, 32.0 | 30.0, 29.6, 29.3 |
| 40,000, 20 ms | Saved/s | 22,222, 29,568, 30,733 | 28,600, 28,229, 29,171 |

**The tick alone saves about 8% of the CPU time, and does not raise the saturated throughput. The target was twice.** It makes the median p99 at 20,000/s 15% worse,
and the median p50 at 10,000/s 37% worse.

The premise was wrong for a saturated machine. The stretch already made blocks rare there, so little of the time was fixed cost. At 30,000/s a replica now spends 0.34 cores on signatures, 0.18 on links,
0.14 on the core thread and 0.14 on the rest. Those costs grow with each transfer, and no tick removes them.

On a busy machine with AVX-512, a tick does send one short packet to each peer. But at 600/s, a block still costs about 4 ms there, against the model's 1.3.
In that profile, over half of the core thread's time is Ed25519, for header signatures and votes. At 26,000/s, the links' threads spend a third of theirs hashing.

Nothing was measured on separate hosts, and profile-guided optimisation was not evaluated.

## What failed

- **Utilisation as the only signal.** Compilers of low priority kept the cores busy. The interval rose to 66 ms at 600/s, and p50 to 307 ms, although a thread waited only 0.1 ms for a core.
  The interval is now also bounded by the run-queue delay. A similar run then had 15 ms and 76 ms.
- **A quarter, and a third, of the uplink for control traffic.** In the simulator, the learner then chose `coded` on narrow links 0.2 to 0.3 s too late, or left it again. The limit is 40%.

## Open

The controller's curve comes from a few runs on one busy machine. At medium load it probably lengthens the tick too soon: a request waits about six intervals.
`replica.tick_us` pins the interval for such a comparison.
