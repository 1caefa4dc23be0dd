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
