# B52: a leader that sends its shards late stayed

**Found by** a model that tested consensus and had not written it, with one patched replica.

**Symptom.** The leader proposed on time, but every cut covered its own latest coded batch, whose shards most peers got 300 ms late.
Latency rose 5 to 14 times for every bank, and the leader stayed.

**Cause.** Monitors timed only a proposal's arrival. Missing shards were attributed to anyone only once a view had failed, so a delay below
the progress timeout was free. Under `hotstuff2` the same held for a late batch of any replication mode.

**Fix.** On each tick, a replica looks for an open proposal with a batch for which f + 1 acks are overdue. That time fills the lane's bucket,
and the leader's if the lane is its own or is delayed. [The manual](../docs/learner.md#late-shards) has the rules. `hotstuff2` now also charges
a leader with the wait for batches beyond the slot timeout. All of this is local measurement, so no replicated rule changed.

| Rejected by reasoning | Why |
|---|---|
| Count a proposal once this replica can vote for it | At n = 31, eight correct members get their shards on time. The other 13 are too few for an alarm. |
| Examine the lowest open slot, as a failed view does | In a pipeline its shards have just arrived |
| Blame the leader for its own lane alone | It proposes a colluder's |
| Refuse an uncertified tip of a delayed lane | It is certified 300 ms later, and gets its vote then |

**Cost.** A correct lane whose shards alone are late for 300 ms in total is delayed for 64 epochs, and its owner loses the leadership if it leads.
A leader can still add about one recovery of a shard, by serving f + 1 correct members on time.
A model that tested the fix showed that it can also add 1.5 round trips to a distant member that a quorum without it needs. Its crash would cost about as much.

**Tests.** `crates/lab/tests/simulation/late_shards.rs`, with f colluders, a delay of 250 ms and a round trip of 10 ms. Median latency from 5 or 6 s on, in ms:

| | Before | After |
|---|---|---|
| The five protocols with a stable leader, n = 4 and 7 | 272 to 289 | 41 to 55 |
| `hotstuff2`, n = 4 and 7 | 166, 283 | 70, 76 |
| `hotstuff2` with late full batches, n = 7 | 258 | 75 |
| `zyzzyva`, n = 31, ten colluders | 276 | 46 |

`leader_that_proposes_late_shards_stops_delaying_despite_a_distant_member` is expected to fail. Under `pbft` at n = 4, with a round trip of 200 ms
to one member, the leader is not blamed, and the median is 289 ms. With its shards on time it is 47 ms.
