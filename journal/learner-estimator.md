# Choosing `coded`, and one estimator instead of the rules

## When `partial` still wins

Under `coded` every replica verifies every signature, so `partial` wins where the CPU is scarce and the links are not.

| Rule for `partial` | Result |
|---|---|
| The median CPU is 85% busy for two epochs | Too late on three simulated cores, whose verifiers saturate at a total of 80%: an infinite p99 from about 110,000/s. Wrong on the 31 hosts, where packets take the CPU time: the burst ran `partial`, and the mode flapped while ten members returned. |
| An overload with the CPU over 65% and the links under 30%, until the links reach 45% (chosen) | Its first half lowered three phases of day 3010 from 2,441, 2,834 and infinite to 913, 188 and 209 ms. The second half has only a unit test. Neither was run with 31 replicas on one machine. |

The decision after a view change usually precedes the reports that name a withheld lane. So a lost view deposes its leader at once,
but bars it only two epochs later, and not at all if f + 1 reports name a lane by then.

## The estimator: built, measured and not adopted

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
