# B52: a leader that sends its shards late stayed

**Found by** a model that tested consensus and had not written it, with one patched replica.

**Symptom.** The leader proposed on time, but every cut covered its own latest coded batch, whose shards most peers got 300 ms late.
Latency rose 5 to 14 times for every bank, and the leader stayed.

**Cause.** Monitors timed only a proposal's arrival. Missing shards were attributed to anyone only once a view had failed, so a delay below
the progress timeout was free. Under `hotstuff2` the same held for a late batch of any replication mode.

**Fix.** On each tick, a replica looks for an open proposal with a batch for which f + 1 acks are overdue. That time fills the lane's bucket,
and the leader's if the lane is its own or is delayed. [The manual](../../docs/learner.md#late-shards) has the rules. `hotstuff2` now also charges
a leader with the wait for batches beyond the slot timeout. All of this is local measurement, so no replicated rule changed.

| Rejected by reasoning | Why |
|---|---|
| Count a proposal once this replica can vote for it | At n = 31, eight correct members get their shards on time. The other 13 are too few for an alarm. |
| Examine the lowest open slot, as a failed view does | In a pipeline its shards have just arrived |
| Blame the leader for its own lane alone | It proposes a colluder's |
| Refuse an uncertified tip of a delayed lane | It is certified 300 ms later, and gets its vote then |

**Cost.** A correct lane whose shards alone are late for 300 ms in total is delayed for 64 epochs, and its owner loses the leadership if it leads.
A leader can still add about one recovery of a shard, by serving f + 1 correct members on time.

**Tests.** `crates/lab/tests/simulation/late_shards.rs`, with f colluders, a delay of 250 ms and a round trip of 10 ms. Median latency from 5 or 6 s on, in ms:

| | Before | After |
|---|---|---|
| The five protocols with a stable leader, n = 4 and 7 | 272 to 289 | 41 to 55 |
| `hotstuff2`, n = 4 and 7 | 166, 283 | 70, 76 |
| `hotstuff2` with late full batches, n = 7 | 258 | 75 |
| `zyzzyva`, n = 31, ten colluders | 276 | 46 |

## A distant member

A model that tested the fix showed a gap. If a quorum without the leader needs a distant member, that member's ack is overdue only after 1.5 of
its round trips, so f + 1 acks never were. Under `pbft` at n = 4, with 200 ms to one member, the median stayed at 289 ms instead of 47.

The lane cannot be blamed there: its peers see the same if a faulty neighbour withholds its acks. But the leader can be moved, because a correct one
stops proposing a lane's uncertified tips once they make voters wait. So a wait beyond the nearest quorum's certification timeout that no lane explains now fills
the leader's bucket of expected delay, which excludes nobody. The median is 49 ms, in `leader_that_proposes_late_shards_stops_delaying_despite_a_distant_member`.

We rejected counting a replica's own missing shard as proof: one lost packet and f liars would then delay a correct lane.

**Cost.** Where a quorum without them needs distant members, faulty members that send their acks to the leader alone can move a correct leader, within the
back-off of such moves. They can also still withhold their votes there, which costs what their crash would, whoever leads.
