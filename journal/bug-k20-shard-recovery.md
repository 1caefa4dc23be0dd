# K20: a faulty owner delays other lanes' shards, or costs a view change (partly open)

**Found by** the models that built coded replication, who listed it as a known issue.

**The shared limiter (fixed).** All lanes shared the rate limit for decoding shards early. One owner could exhaust it, and a correct lane's shard then
waited for four fetch timeouts instead of one. Each lane now also has an n-th of that rate to itself. The test is `recoveries_in_one_lane_delay_none_in_another`.

**The view change (open).** An owner that gives a shard to the leader alone makes one view fail. Its lane is then delayed for 64 epochs, and twice as long each time.

We tried no fix. A leader that proposes before a quorum has acked cannot know that the voters have shards, and only a new view can withdraw a proposal.
So the only fix is to propose certified tips of coded batches, which adds a message delay to every request to save a rare pause of about half a second.
`owners_that_withhold_shards_cost_no_view_change` is expected to fail.
