# Replay and one residual

**Problem.** The learner scored arms by a model without jitter, priors for what that missed, and offsets from scheduled trials, and it limited switches by dwell times.
With one crashed member it predicted a gain of 2% for `leaderless`, where the simulator showed 13%. It ignored the uplink, and rewards changed nothing measurable. Its last commit is 780d8c30.

**Design.** [The manual](../docs/learner.md#the-score) has the rules. The replay samples the hosts' jitter, so the wait for the last lane needs no prior.
A residual enters the score directly, and the score causes the comparison. One token bucket replaces the dwell times.

## What failed

| Attempt | Result | Change |
|---|---|---|
| A prototype (de31de75) charged every error over 15% of the wait to the running protocol | Regret 1.116 and 2.34 at worst, against `zyzzyva` and `leaderless` alone | The next three rows |
| Vote lags measure the jitter | On a hub the quorum needs nearly all near members, so their lags are zero, and the median bank's replay is about 45 ms short | A robust protocol's tolerance is half of the *worst* bank's latency. Speculative protocols inherit its residual. |
| Only the worst bank counts | On a hub both protocols tie there, and `leaderless` makes all other banks wait | The median bank has an eighth of the score |
| An inactive lane costs a round trip, and every stall suspends `leaderless` | At 200 ms the step of the load made one correct lane miss its rounds. It stayed out for 3.7 s, at a cost of one delay. | It costs one delay. The first stall only drops the lane. |
| A residual holds after one comparison | A disturbance that ends at the switch gives the same samples as a slow protocol | The first protocol runs once more. So the sequence of a trial remains, without its scheduler. |
| Any gain above 1.7% causes a switch | Two liars of seven moved a tie by 2%, and the switch raised p99 from 111 to 119 ms | `leaderless` scores 3% higher |
| The simulator measured the uplink over 50 ms | Real meters average over 200 ms. A long tick's frame was in every other window, and the tick rises faster than it falls. | The same average |
| A switch that needs no token borrows one, up to the bucket's capacity | With the bucket empty it was free, and a cycle made 129 switches in 1,000 epochs | A debt of two. The reserve needs a residual, or leaves `leaderless`. |
| `leaderless` at 3 requests a second | Its rounds stop, and lanes that restart look late: 373 ms against 245 | Two more delays below 20 a second |
| `leaderless` after the first epoch with load | On uplinks of 300 Mbit/s the backlog lasted 7 s: 1,769 ms | It waits for one decision: 298 ms |
| Arms are ranked on the links' lower bounds | On five regions ten liars shortened a rotating leader's links until `hotstuff2` won, and remote banks that looked late stopped counting: 459 ms against 301 | No leader protocol replays faster than `zyzzyva`, and late banks count: 322 ms |
| One jitter for all lanes | Six noisy hosts are too few to move the median error, and `leaderless` kept returning: 461 ms against 383 | A noisy host's delay enters its rounds: 373 ms |

## Results

The worst correct bank's p99 in ms, simulated at n = 31 on an idle 32-core machine, with `--rate-scale 0.02 --terminals 620` (1 for the three light loads). The first three columns are geometric means of two seeds, and the others one.
They precede the last two changes above. The last nine rows of `zyzzyva`, without `uplink-20`, are one seed after them.

| Condition | `learned` | `leaderless` | `zyzzyva` | `pbft` | `prime` | `cheapbft` | `sbft` | `hotstuff2` | Regret |
|---|---|---|---|---|---|---|---|---|---|
| `close` | 413 | 1078 | 399 | 397 | 479 | 696 | 510 | 1262 | 1.04 |
| `crashed-1` | 306 | 306 | 361 | 360 | 426 | 506 | 516 | 631 | 1.00 |
| `crashed-10` | 337 | 329 | 380 | 379 | 455 | 385 | 549 | 786 | 1.02 |
| `crashed-5` | 309 | 308 | 361 | 362 | 424 | 385 | 522 | 643 | 1.00 |
| `detour` | 405 | 487 | 405 | 473 | 537 | 506 | 520 | 848 | 1.00 |
| `equivocator-1` | 278 | 282 | 343 | 362 | 438 | 688 | 528 | 627 | 0.99 |
| `hub` | 290 | 530 | 290 | 287 | 317 | 348 | 326 | 344 | 1.01 |
| `loss-1-rtt-50` | 230 | 272 | 236 | 241 | 279 | 463 | 322 | 365 | 0.97 |
| `loss-5-rtt-200` | 602 | 665 | 680 | 709 | 795 | 983 | 946 | 1417 | 0.90 |
| `near-idle` | 245 | 391 | 245 | 287 | 350 | 299 | 350 | 541 | 1.00 |
| `night` | 94 | 93 | 94 | 95 | 99 | 115 | 98 | 115 | 1.01 |
| `regions-loss-3` | 289 | 572 | 291 | 297 | 354 | 514 | 373 | 442 | 0.99 |
| `regions` | 366 | 564 | 293 | 289 | 346 | 322 | 381 | 444 | 1.27 |
| `rtt-200` | 458 | 592 | 522 | 618 | 754 | 680 | 807 | 1319 | 0.88 |
| `rtt-5` | 117 | 119 | 125 | 122 | 135 | 141 | 122 | 140 | 0.98 |
| `rtt-50` | 193 | 202 | 213 | 232 | 276 | 406 | 262 | 369 | 0.96 |
| `slow-host-5` | 157 | 159 | 156 | 162 | 189 | 249 | 203 | 221 | 1.01 |
| `slow-voter-1` | 307 | 308 | 362 | 358 | 426 | 586 | 524 | 631 | 1.00 |
| `slow-voter-10` | 455 | 546 | 424 | 420 | 553 | 500 | 549 | 664 | 1.08 |
| `uplink-20` | 337 | 727 | 320 | 313 | 610 | 358 | 256 | 205 | 1.64 |
| `uplink-300` | 298 | 444 | 283 | 305 | 342 | 1532 | 358 | 418 | 1.05 |

The mean regret is 1.030, against 1.071 for `zyzzyva`, so `learned` has 57% of the oracle's gain. The prototype had 1.116 against two protocols. Regrets below 1 are mostly a defect's:
fixed `leaderless` loses correct lanes in the step of the load, which `learned` passes under `zyzzyva`. Without that credit the mean is 1.05, and the share a third.

- **`regions`** had 289 and 463 ms, both under `zyzzyva` throughout. In the second, terminals of the largest bank went to another replica.
- **`uplink-20`** misses. The onset raises the tick to 45 ms, which falls over 8 s. Reported round trips include it, so the replay leaves `hotstuff2`, which would need no tick. It had 387 ms after the last changes. A faster fall is untried.
- **Ten liars** (`force_worst`, `thrash`) left `leaderless` running at 50 and 200 ms, at 0.81 times the p99 of `zyzzyva`. Five regions raised the mean of all six runs to 0.98, before the fix above.
- **A slow voter, a crash or an equivocation** under `leaderless` at 100 ms: the lane was inactive from the second epoch that started after the fault. p99 by second was normal again after 2 s, or about three epochs.

On `uneven-hosts.toml`, which nothing had been tuned for, with an onset of 8 s and one seed:

| Condition | `learned` | `model` | `zyzzyva` | `leaderless` |
|---|---|---|---|---|
| `rtt-5` | 246 | 246 | 246 | 238 |
| `rtt-50` | 461 | 461 | 383 | 430 |
| `rtt-200` | 893 | 893 | 664 | 991 |
| `regions` | 461 | 754 | 498 | 623 |

So residuals helped once, and the replay was wrong twice. The fix for noisy hosts used these runs, and is not measured at 200 ms, where the back-off of stalls has to end `leaderless`.

**Not done.** The crate has 5,000 lines, against 5,300 before and a limit of 2,900: the monitor, the audit, the leader's rules and the choice of the replication mode remain as they were.
The simulator's costs are not calibrated against this release on separate hosts, and no day is compared with the best static configuration.

## The tick on thin uplinks

The learner fits the block interval to a third of the uplink, so control traffic stays near 35% at any tick. The tick's controller assumed that the traffic is inversely proportional
to the tick, aimed at 40%, and closed a 32nd of the gap in each measurement: 8% a second. It now closes half, and falls by at most a tenth.

The worst correct bank's p99 in ms for seeds 0 to 2, at 0c92d005 and with that change alone, simulated on an idle 32-core machine:

| Condition | Policy | Before | After |
|---|---|---|---|
| `uplink-20` | `learned` | 416, 451, 399 | 253, 253, 243 |
| | `hotstuff2` | 272, 268, 247 | 229, 213, 215 |
| | `sbft` | 287, 281, 261 | 253, 240, 246 |
| | `leaderless` | 541, 506, 428 | 262, 247, 260 |
| | `pbft` | 399, 344, 338 | 279, 299, 360 |
| | `zyzzyva` | 389, 305, 350 | 326, 297, 313 |
| `night` of `day-backbone` | `learned` | 241, 281, 303 | 164, 173, 172 |
| | `zyzzyva:coded` | 175, 177, 182 | 156, 158, 158 |

The regret of the medians fell from 1.55 to 1.18, which still misses 1.15: `learned` ends in `leaderless`. The change is not measured on real processes, whose capacity is estimated less exactly.

Every other pair of runs that finished was identical. About half did not within the limit of 110 s, so these have fewer seeds:

| Condition | `learned` | Comparison |
|---|---|---|
| `rtt-200` | 428, 424, 492 | |
| `regions`, seed 2 | 297 | `zyzzyva` 297 |
| Ten liars (`force_worst`) at 50 ms; on five regions; seed 2 | 228; 334 | `zyzzyva` 237; 315 |
| `uneven-hosts.toml` at 50 ms; 200 ms | 403; 745, 717 | `model` the same |
| The first five phases of `day-backbone`, each run alone, seed 2 | 172, 124, 424, 481, 128 | `zyzzyva:coded` 158, 132, 520, 397, 128 |

That baseline still adapts its interval and receipt mode, so it is not a static configuration. The regret in `congested` is at least 1.21, and is not traced.

**Fixed `leaderless` on five regions** had 569 ms at 833da7e5, with seed 0. Remote lanes were dropped as late in the step of the load and again 1.4 s later, and two epochs fell back to a leader.
With all lanes active again, the p99 of all requests was about 270 ms. Why those lanes are late is not traced.

## The detailed rules at bcc580e8

[The manual](../docs/learner.md) has the outline. These are the constants and special cases, for 31 members.

### The score

A score is a replayed latency plus a learned residual.

**The replay** runs three blocks of each protocol over the reported delays of all 465 links and of each voter. For each step it finds when the 21st or the last
message reaches each member. The hosts' jitter and the links' queues add random delays, which hurt `leaderless` most, since it waits for every lane. Below 20 requests a second its rounds stop, which costs it two delays.
The result is 7/8 of the worst bank's latency and 1/8 of the median bank's. A silent member's bank does not count, and a late one's only by its distance, or one member would choose for all.
No protocol with a leader counts as faster than `zyzzyva` before its interval and residual.

Each protocol is replayed with its own **interval**: 0.3 ms for each member plus a twentieth of the round trip, up to 10 ms. It grows up to 90 ms while
proposals, votes and acks would take over a third of the median uplink. Early receipts are used where they gain 2 ms despite their bytes.

**The residual** is what the replay misses. Each replica reports what its own terminals wait; a backlog counts as the time to drain it, and a refusal as the longest wait.
An epoch's *error* is the median of those waits minus their replayed values. Suppose that `leaderless` is replayed at 180 ms and `zyzzyva` at 210:

| Epochs | Protocol | Wait | Result |
|---|---|---|---|
| 1 to 3 | `leaderless` | 320 | The error of 140 lasts and becomes its residual, so `zyzzyva` wins |
| 4 | `zyzzyva` | 230 | 20 are common to both. `leaderless` runs again, since the cause may have ended. |
| 5 | `leaderless` | 320 | Its residual is 120 for 256 s, on this network and from half this load on. Then one epoch renews it or removes it. |

An error counts from a tenth of the wait. For a protocol that is not *speculative*, it counts from half of the replayed latency, and only while the links are under 40% busy.
The speculative ones are those that a single member can slow: `leaderless`, `sbft` and `cheapbft`. One slow epoch ends `sbft`.

**A switch** needs gains that add up to 10%, or four in a row above 1.7%. `leaderless` scores 3% higher for its risk of stalls, and the others 8% higher than `zyzzyva`, which gains as soon as
its fast path recovers. A token bucket permits six switches in a row, five more that save a third, and then one in 16 epochs. A switch to `zyzzyva`, or from a speculative protocol
to one that is not, never waits. The reverse waits while the links or the CPU are saturated, and for one decision after the load has risen over fourfold.

### A burst

Under `coded` replication a member receives 30% of the bytes of `full`, but an owner that crashes can cost a view change. A decision would be too late for a burst. So the configuration holds the load from which
`coded` is faster, and each lane applies it to the batches that it sees, within about 0.1 s. A lane also leaves `full` when its own links saturate.

A backlog is assumed from 80% of the links and 72% of the CPU. Two epochs of waits far above the replay lower the busier resource's limit to nine tenths of its utilisation, and epochs without queueing raise it.
For 256 epochs after an overload of the CPU, lanes use `coded` from nine tenths of that load on.

### A slow member

`leaderless` waits for every *active* lane, up to a timeout. A lane loses that status if a majority reports it later than the hop through a leader
would be, or if its owner equivocates. It stays out for 1 s, or for 3 s if it has stalled rounds, and until it is on time. Its member forwards its requests, which takes one delay more.

A stall also adds a view timeout to the score of `leaderless` for 1 s, unless it is the first and has dropped a lane. Each repeat on the same network multiplies these times by four, up to five times,
and two minutes without one undo a step.

### Early decisions

A replica reports just before the epoch's planned end. It reports at once, and asks for the decision, if an active lane has failed or a leader has taken over from `leaderless`.
It also does if the round trips to a quorum and to f + 1 members, or its egress queue, differ from its last report by half plus 15 ms for 200 ms.
The block that orders the last member's request decides, or else the sixth after a quorum's. So ten faulty members cannot shorten an epoch. An epoch still lasts 200 ms.

### Regrets

A policy's *regret* is its ratio to the best fixed protocol of a condition, in the worst correct bank's p99. These are simulated with 31 replicas and `standard-frames.toml`, over all 21 conditions:

| | `learned` | `zyzzyva` | `pbft` | `leaderless` | `prime` | `sbft` | `cheapbft` | `hotstuff2` |
|---|---|---|---|---|---|---|---|---|
| Geometric mean | 1.03 | 1.07 | 1.11 | 1.32 | 1.33 | 1.37 | 1.58 | 1.76 |
| Worst | 1.64 | 1.56 | 1.53 | 3.55 | 2.98 | 1.87 | 5.42 | 3.18 |
| p99 in ms at a round trip of 200 ms | 458 | 522 | 618 | 592 | 754 | 807 | 680 | 1,319 |
| With one member crashed, at 100 ms | 306 | 361 | 360 | 306 | 426 | 516 | 506 | 631 |
| With uplinks of 20 Mbit/s | 337 | 320 | 313 | 727 | 610 | 256 | 358 | 205 |

The runs precede the rules for noisy hosts and shortened links. Each cell has one or two seeds, and a small bank about 50 requests, so differences under 7% are noise. `learned` is within 15% in 19 conditions. It misses on those thin uplinks, and on five regions with one seed of two.
Fixed `leaderless` loses lanes in the initial step of the load. That flatters `learned`, whose mean is 1.05 if no regret counts as less than 1.

Residuals changed the result in one of four conditions on `uneven-hosts.toml`, from 754 to 461 ms. They follow the median bank, so they miss what only a few banks suffer.
The simulator is optimistic: separate virtual machines had two to three times its p99 on short links. The journal has every row.
