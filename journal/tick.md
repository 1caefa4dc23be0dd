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

## The first result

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

## What failed

- **Utilisation as the only signal.** Compilers of low priority kept the cores busy. The interval rose to 66 ms at 600/s, and p50 to 307 ms, although a thread waited only 0.1 ms for a core.
  The interval is now also bounded by the run-queue delay. A similar run then had 15 ms and 76 ms.
- **A quarter, and a third, of the uplink for control traffic.** In the simulator, the learner then chose `coded` on narrow links 0.2 to 0.3 s too late, or left it again. The limit is 40%.

## Two ticks for each block

The first controller made medium load slower. A request waits for a tick at five hops, but for its batch and its block only once. From profiles at two rates we estimated the fixed 5 ms of
a tick as a quarter for frames, and the rest for batches, their acks and the block. So for equal CPU time, short ticks with rarer batches and blocks give the least latency.

One run of each setting on an idle 32-core machine without AVX-512, with the workload of `payment-steps.toml` in steps of 4 s. Each row adds to the one above. Cells are p50 / p99 in ms.

| Setting | 10,000/s, 5 ms | 20,000/s, 20 ms | 30,000/s | 36,000/s | Saved of 42,000/s |
|---|---|---|---|---|---|
| f09f054 | 262 / 647 | 270 / 410 | 1,098 / 1,753 | refusals | 21,630 |
| The first controller, shorter batches, libraries without overflow checks | 117 / 206 | 259 / 360 | 647 / 926 | 1,065 / 1,794 | 34,433 |
| Thin LTO, one codegen unit | 118 / 206 | 245 / 352 | 582 / 905 | 819 / 1,491 | 36,373 |
| Verification is shared from a tick of 5 ms, not 20; a leader on a shared host keeps verifying | 93 / 162 | 228 / 334 | 565 / 836 | 811 / 1,475 | 36,209 |
| Half the tick | 95 / 185 | 311 / 455 | 549 / 840 | 803 / 1,253 | 37,601 |
| **Two ticks for each batch and block** | 83 / 177 | 204 / 295 | 432 / 676 | 803 / 1,352 | 39,684 |
| Not chosen: a third of the tick, and three for each block | 79 / 182 | 205 / 291 | 455 / 725 | 684 / 1,384 | 33,472 |

Single runs differ by 10% or more, so only the sum of the rows is established. A shorter tick alone gained nothing, because it shortened the blocks too.

- **`target-cpu=x86-64-v3`** beside LTO had 537 / 840 ms at 30,000/s, and 1% less CPU time. That does not justify a binary that crashes on older processors.
- **A lower priority for the verifier threads** was worse, in one pair of runs on a busy machine: p99 709 against 342 ms at 25,000/s. Every vote waits for them.
- **Profile-guided optimisation** was not built. Cargo cannot apply a stored profile to release builds alone, so it could not be the default build.

## Separate hosts

On 31 hosts of six cores, at 60,000/s and 5 ms, the first controller chose 12 ms although two cores were idle. In one run each, p50 / p99 was 197 / 414 ms, against 148 / 358 without a tick and 111 / 264 at f09f054.
The tick saved 0.1 to 0.2 cores, and gave no capacity. The hosts were noisy: the run without a tick lost 0.8 cores to other tenants, and that of f09f054 0.3. In their warm-ups both lost 0.8, and had 118 / 332 and 110 / 420.

Utilisation was the wrong signal. A tick saves each replica the same fraction of a core. That is a large part of its one core on a shared machine, and 3% of six.
The controller now reads the utilisation of the last core of the replica's share, and ignores a thread that is idle for a fifth of the time.

## Result

The same idle machine, `payment-steps.toml`, three alternating runs of f09f054 and of the build of 3e48e6f8 with thin LTO. It includes [the shorter batches](batch-bytes.md). Every check passed.

| Offered/s | p99 at f09f054, ms | p99 now, ms |
|---|---|---|
| 10,000 | 154, 138, 140 | 133, 138, 146 |
| 20,000 | 541, 291, 303 | 303, 334, 307 |
| 24,000 | 1,556, 524, 594 | 434, 610, 444 |
| 28,000 | 5,669, 1,044, 1,147 | 557, 586, 553 |
| 32,000 | refusals, 2,212, 1,483 | 717, 1,204, 520 |
| 36,000 | refusals, 4,751, 5,767 | 1,114, 2,179, 1,229 |

**The highest step with p99 under 1 s rose 1.33 times, not twice.** Peak memory is 13 to 27% higher.

**Long round trips became slower on this machine.** One run each of `swings.toml` at a quarter of its rate had a p50 / p99 of 844 / 1,475 ms at 200 ms, against 545 / 737. At 5 and 50 ms the medians were within 6%.
In a shorter run, `proposal` and `vote` together took three one-way delays, against a sixth of one in a run where every member verified. So sharing the verification costs two delays there, and it starts too early.

## Where the time goes

Microseconds for each transfer and replica, at 27,000/s on 20 busy cores with AVX-512 IFMA (one profile, without LTO):

| Thread | µs | Largest parts | In the model |
|---|---|---|---|
| Verifiers | 5.2 | 15.3 verifications of a transfer at 9 µs, in groups of 60; shard roots 0.5 | 13, in one group a tick |
| Links | 4.4 | Hashing and parsing batches 2.0; quinn and AES 1.0; kernel 0.5 | No QUIC, acks or loss recovery |
| Core | 4.4 | Execution 1.2; members' signatures 0.8; hashing 0.6; acks 0.3 | No references or certificates |
| Load generator | 2.5 | Signing 0.5; hashing and coding 0.7 | Signed in advance |
| Segments, log, snapshots | 1.6 | Half of it is the kernel's tmpfs | One log |
| Client port, jobs, coding | 1.5 | | None |

The 15.3 are the entry, 12 chosen members, the leader (0.6), forwards' owners (0.3), batch headers (0.4), and retries and spare verifiers. Outside the curve arithmetic, no function has over 5%.

**Twice the capacity is out of reach by such changes.** Without AVX-512 a verification takes about 20 µs, so the necessary 11 and the load generator use half of 32 cores at 50,000/s.
The rest would have to fall from 12 to 10 µs, with no spare verifier and no idle time. [Our own kernels](simd.md) halved the verifiers' time, and were rejected.

## The detailed rules at bcc580e8

[The manual](../docs/architecture.md) has the outline. These are the constants and special cases, for 31 members.

A burst of packets, a sync and a wake-up cost far more than one more message in them. So a busy replica works in *ticks*:

```text
start                          seal                       frame                 next tick
|-- input, votes, execution ---|-- own batch, proposal ---|-- nothing runs -----|
    one group of signatures        one sync                   one burst to each peer
```

A stage ends as soon as its verifications and syncs have, and at the latest after half of the interval or all of it. Receipts never wait.
The core thread owns the tick. The links' threads decode its input and encrypt its frames, and wake for it instead of for packets.

The interval is zero while the replica has most of a core to spare and its uplink is idle, and then nothing waits. It grows to 1.3 ms for each member while threads wait for
that last core or one thread is saturated, and up to 100 ms while votes and acks take over 40% of the uplink. Each replica measures only itself, and shows the result as `tick_seconds`.
Members tell each other their intervals. A batch and a block take at least two ticks of the median member, which liars cannot set, or 100 ms, and every timeout includes the mean wait for a tick.
