# Choosing `coded`, and one estimator instead of the rules

## When `partial` still wins

Under `coded` every replica verifies every signature, so `partial` wins where the CPU is scarce and the links are not.

| Rule for `partial` | Result |
|---|---|
| The median CPU is 85% busy for two epochs | Too late on three simulated cores, whose verifiers saturate at a total of 80%: an infinite p99 from about 110,000/s. Wrong on the 31 hosts, where packets take the CPU time: the burst ran `partial`, and the mode flapped while ten members returned. |
| An overload with the CPU over 65% and the links under 30%, until the links reach 45% (until the second estimator) | Its first half lowered three phases of day 3010 from 2,441, 2,834 and infinite to 913, 188 and 209 ms. The second half has only a unit test. Neither was run with 31 replicas on one machine. |

The decision after a view change usually precedes the reports that name a withheld lane. So a lost view deposes its leader at once,
but bars it only two epochs later, and not at all if f + 1 reports name a lane by then.

## A first estimator: built, measured and not adopted

**Problem.** Rewards hardly changed a decision. They omitted admission and forwarding, and trouble in an arm's first three epochs was charged to that arm.

| Part | Design |
|---|---|
| Reward | The p95 over blocks of each block's p90 wait from arrival to receipt, infinite while the replica refuses requests, clipped at eight times the prediction |
| Aggregation | Paired by reporter, without the f highest and f lowest, weighted by the lanes' requests in the log. Saturated epochs count. |
| Score | Prediction + prior + one offset each for protocol, replication mode and leader + a shared error |
| Learning | Only when one choice ran between two runs of another, with equal network and load. The estimate becomes the median of itself and both differences. |
| Trials | After three epochs of a steady error, if the best case gains 10% |
| Dwell | Consecutive gains must add up to three margins, for protocols and leaders alike |
| Model | The leader's own sync, which the model lacks. On a tuning day with syncs of 4 ms, the whole change then lowered p99 from 113 to 91 ms. |

It passed the learner's tests and the attacker's unchanged. Two new tests reproduce `hotstuff2` during a jump and `leaderless` in an
overload: the present policy fails both, and the estimator passes. The load limits and the back-off of `leaderless` stayed rules.

It was tuned on days 1 to 6. These are the held-out days, on e51bae9, with one run each. An infinite p99 counts as 30 s.

```sh
scripts/compare-policies $(seq 3001 3010) --replicas 7 --random-hardware --rate-scale 0.02
```

| Policy | Geometric mean of 40 phases' p99, ms | Infinite phases |
|---|---|---|
| Oracle of the six fixed policies | 251 | 1 |
| `model`, with the estimator's prior | 304 | 1 |
| `fixed:zyzzyva:auto` | 326 | 1 |
| `learned`, with the estimator | 336 | 2 |
| `fixed:leaderless:auto` | 336 | 2 |
| `fixed:zyzzyva:partial` | 337 | 3 |
| `fixed:leaderless:coded` | 360 | 2 |
| `fixed:leaderless:partial` | 370 | 4 |
| `fixed:zyzzyva:coded` | 407 | 2 |
| `learned` as before, with the 85% rule | 409 | 3 |

The whole gain over the previous policy is day 3010, and so the rule for `partial`. On the other nine days the estimator is 2% slower.
Rewards made it 10% slower than `model`, mostly in one overloaded phase. Seven trials ran in all.

- Overloaded phases dominate the mean, and one choice of leader or protocol decides them. Ten days cannot resolve a few percent.
- In that phase of day 3006, the shared error raised the margin, which is the likely reason why `learned` stayed on `leaderless` and `model` left it.
- On noisy hosts the measured jitter is sometimes zero, and `leaderless` is then chosen and stalls. It should be smoothed.
- Trimming f reporters can remove the largest bank, which often sets p99. On the hosts the median reporter saw 470 ms while p99 was about 1,000.
- An unmeasured protocol must not be credited with another's gain: after `sbft` won a trial, a first version moved to `pbft`, then `cheapbft`.

Seventeen runs with coded batches, on days 3002, 3004 and 3010, failed the final check: replica 0 still lacked a share 60 s after an overload.
The one that was repeated passes with unscaled `history_fill_bytes_per_s` and `served_bytes_per_s`. So the rebuild was slow, not stuck, and [has since been made faster](payload-repair.md#the-speed-of-a-rebuild).

## The second estimator

The six fixed arms ran once on days 1 to 16, before the simulator's hosts were calibrated. The rules were 1.254 times the oracle, and 1.237 without rewards.

| Phases with the most regret | What the learner knew | Change | p99 in ms, before and after (oracle) |
|---|---|---|---|
| Three cores at 100,000/s, day 13 | CPU at 82% and a growing wait. The rule also required links under 30%. | A queueing term for each resource. Rewards move its limit. | 1,950 to 88 (92) |
| A ramp on three cores, day 10 | The CPU's slope, 4 s before the overload | Lanes get `partial_load_threshold` | 1,180 to 391 (371) |
| All of day 4 | A gain near the margin, which never lasted three epochs | Gains add up, and the model has the leader's sync | 123 to 101 (100) |
| A member turns mute or slow under `leaderless` | Nothing beforehand | None | 1.2 to 1.9 times the oracle |

These were measured together, and gave 1.10. Nearly all of that is the prior: `model` reached 1.09.

| Wrong guess | Correction |
|---|---|
| The CPU's utilisation is proportional to the load | On the 31 hosts it is 14% when idle, 56% at 18,000/s and 74% at 150,000/s. Replaying that chose `partial` at 35,000/s. The estimate is now a curve, which flattens with the idle share. |
| The median CPU under `partial` predicts that under `coded` | Holders are uneven, and the mode flapped. A prediction is now at least any sample at less work. |
| The first report after a switch measures the new arm | Only its fastest requests have finished. That report now omits the tail. |
| Two protocols can be compared across modes | `leaderless` was charged 27 ms in a CPU overload. |
| `leaderless` costs seven times the jitter | With 7 simulated members it costs under one. The factor is now (n - 4) / 5. |
| Measured latency suffices to choose `leaderless` | With 31 members it gained 6% at 60,000/s, and lost the following step (606 against 436 ms). The score has a risk term. |
| All banks' waits count | One flooding bank could raise every report. Only the own bank's count. |

### Held-out days

Days 4001 to 4020 on 18b741f gave 1.122 for `learned`, 1.128 for `model` and 1.102 for `fixed:zyzzyva:coded`. One phase was infinite against 1,548 ms:
saturated links raised every score and so the margin, and `leaderless` stayed for 4 s. The first estimator had the same fault. With a margin that leaves
out the queueing, and half of the links' queueing charged to `leaderless`, that phase has 1,475 ms.

That fix used up those days, so [the manual's figures](../docs/learner.md) are days 4021 to 4040, on 18b741f with only that fix. There the rules give 1.162, and 1.152 without
rewards; on the small hosts 1.106 and 1.102. Four trials ran in 20 days, and learning removes 5% of `model`'s distance from the oracle.

| 31 replicas, `standard-frames.toml`, one run | p99 of each phase in ms, under the rules | Under the estimator |
|---|---|---|
| `close-outage.toml` | 234, 237, 479, 680, 1,106, 434 | 232, 234, 436, 643, 1,106, 479 |
| `swings.toml` | 120, 293, 598, 516, 283, 228, 108, 659, 610 | 119, 147, 606, 518, 234, 229, 112, 705, 614 |

Both runs of `close-outage.toml` failed the final check, since a replica still lacked a payload after 60 s.

Why rewards gain so little:

- 120 ms set the p99 of a 12 s phase, and a comparison takes 3 s. It pays only when its conditions return, which four random phases rarely do.
- Slow disks on a third of the hosts are exactly the f reporters that are trimmed.
- At 0.3 of the rates two cores hardly saturate, so there is no limit to learn. Only a unit test shows that gain.

Two later changes are in none of these figures: samples survive a change of the live members, and the bound for idle links refers to the load.

### The demo

At a round trip of 10 ms `leaderless` ran from the start, so its first phase now has 1 ms. p99 in ms of the seconds before and after each switch, one run each:

| Switch | Simulated, 31 replicas | Four cores of a busy machine, 7 replicas |
|---|---|---|
| To `leaderless` at 200 ms | 485, 387 | 606, 422 |
| To `zyzzyva` with a slow member | 1,106, 676 | 1,098, 786 |
| Back to `leaderless` | 582, 377 | 528, 528 and then 430 |

## On hosts, and an open regression

One run each of `trading-day.toml` at f40dc25, on the same 31 machines: the geometric mean of p99 under `learned` is 1.05 times that of
`fixed:zyzzyva:auto`. It loses where a transition meets `leaderless`. Two replicas' summaries of the fixed run were lost, so its history check is incomplete.

On loopback the estimator chooses `leaderless` for a gain of about 1 ms, where the rules stayed on `zyzzyva`. Under a trickle, `leaderless` runs empty
rounds: 34 transfers in 6 s took 2,324 blocks, against 136. So the default policy now writes far more there. A larger `MIN_MARGIN_US` failed two
learner tests and was dropped. The rounds should stop while no lane has requests, which is not built.
