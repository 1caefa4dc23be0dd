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
