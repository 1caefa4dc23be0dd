# K20: a faulty owner delays other lanes' shards, or costs a view change (partly open)

**Found by** the models that built coded replication, who listed it as a known issue.

**The shared limiter (fixed).** All lanes shared the rate limit for decoding shards early. One owner could exhaust it, and a correct lane's shard then
waited for four fetch timeouts instead of one. Each lane now also has an n-th of that rate to itself. The test is `recoveries_in_one_lane_delay_none_in_another`.

**The length of the stall (fixed).** An owner that gives a shard to the leader alone blocks the view. Replicas waited for the configured view timeout,
which exceeds a second in the first epoch, and follows the reported latency later. That timeout protects a leader from exclusion, but a view that a lane
blocks excludes nobody. So it now ends after the measured timeout. The gap fell from 1,399 to 439 ms, in `withheld_shards_end_a_view_before_a_long_configured_timeout`.

It costs an earlier view change if a correct owner's links alone stall for that long. Under `hotstuff2`, a faulty next leader can add a second stall: in 30 seeds
of `owners_that_withhold_shards_and_report_false_votes_stop_no_protocol`, gaps above 600 ms fell from five to two, but those two were 1.0 s instead of at most 0.76 s.

**The view change (open).** It remains, and the lane is then delayed for 64 epochs, and twice as long each time. When a leader proposes, it has seen the
same messages whether or not the voters have shards, and only a new view can withdraw a proposal. So every fix waits for acks, one message delay for each request.

We tried that, by making `needs_available_cuts` always true, and did not keep it:

| | Result |
|---|---|
| `owners_that_withhold_shards_cost_no_view_change` | Passes |
| Median under `pbft:coded` at a round trip of 10 ms | 53.5 ms instead of 47.1 |
| `no_switch_is_slower_than_the_slower_of_its_arms` | Fails: 273 ms against 247, from `sbft:coded` to `hotstuff2:full` |
| The simulator's other 250 tests | Pass |

It would also leave `leaderless`, which has no leader to wait, and make the learner's model wrong by one delay. No promise excludes a view change, and none
excludes that delay, so this is a trade and no proof. The first test is expected to fail.

A model that had not written this code tried a cheaper wait, for f + 1 acks instead of a quorum's. That test then passes too. But it takes the same message delay, and f colluders and the leader are f + 1 acks, so it was not kept.

**Why every fix costs each request.** The leader's inputs are equal whether or not an owner has served the voters, until their acks arrive. So it waits for those, or it proposes what a quorum may lack.
In the second case someone must supply the shards, or the proposal must be withdrawn. Only a leader with every lane's full batches could supply them, which is the traffic that coding exists to avoid.
A withdrawal needs a quorum's promise not to vote for the proposal when the shards arrive late, and that is a view change.
