# One monitor for leaders

**Problem.** At 6ad88cc, 7 of 100,016 seeds at n = 7 barred a correct leader on a stable network. Seven rules for complaints and six in the decision
judged leaders, most of them added because a leader could hide at the boundary of a window or an epoch. All figures are single runs on virtual time unless they name the hosts.

## The seeds

We printed each replica's timers and open proposal when it requested a view and when it entered one.

| Seeds | Cause | Change | Test |
|---|---|---|---|
| 40151 | Every correct replica attributed the lost view to a lane. The decision barred the leader by default two epochs later, and epochs lasted 35 ms. | Only complaints exclude | `lost_view_without_complaints_excludes_nobody` |
| 57206, 93743 | The view was lost during the faults. The log showed it 1 to 5 s later, and the bar followed two epochs after that. | The same. A complaint leaves with the view change. | The same |
| 72390, 83641 | The withheld shards arrived between the requests and the new view, so replicas found no lane at fault. They then skipped the leader in the next epoch, where all the others blamed it too. | A replica remembers withheld lanes for one progress timeout | `lane_stays_at_fault_if_its_shards_arrive_after_the_requests_for_a_view` |
| 93971 | Two correct replicas lacked a shard, and two faulty ones had already requested a view. The other three were committing, followed, and blamed the leader. | A replica blames only a failure that it saw | `replica_that_follows_a_view_change_while_it_commits_finds_no_fault_with_the_leader` |
| 54867 | Two faulty owners sent only to the leader, so voters had to fetch its optimistic tips, and that wait counted as its delay. We read this from the plan and the trace, and did not print the samples. | A wait for batches counts only beyond the slot timeout | `proposal_counts_from_its_arrival_unless_its_batches_take_longer_than_a_fetch` |
| 13545 at 428fb8f | A faulty leader left 265 forced slots, and its successor met the censorship timeout | That timer stops while the open forced cuts are proposed | `successor_is_not_censoring_while_it_repeats_forced_cuts` |

We had guessed that the last cause explained the seven. It explained none.

## A search with biased plans

We logged every complaint of a correct replica about a correct leader, which precedes any wrong exclusion, and skipped the faults before the stable stage.
More delivery rules and withholding found nothing in 2,800 plans, but also nothing in 300 with the fixes above reverted: the faulty lanes carried too few requests.
With 50 requests a second for the faulty members and a mostly correct leader, three more causes appeared within 2,200 plans at n = 7.

| Cause | Change | Test |
|---|---|---|
| The next epoch delayed a lane while its batch blocked the old one. Replicas judged the old proposal by the new configuration, and blamed the leader. | The lane must be delayed in both epochs. Such a stall also fills no bucket. | `lane_is_withheld_only_with_a_signed_header_an_old_proposal_and_no_delay` |
| Under `cheapbft`, passive members decided on faulty members' votes that three others lacked. They then voted in one slot for each retransmission, until the censorship timeout. | They vote in every slot that the stalled peers lack | `passive_members_vote_in_every_slot_that_stalled_peers_lack` |
| A coded tip was certified at one voter only. The leader had asked for shards too early, and backed off for 760 ms although another member had acked since. That voter refused its next cut as censorship. | A new ack ends that back-off | `new_ack_ends_the_back_off_of_requests_for_shards` |

With these fixes, 2,000 new biased plans had no such complaint. One in an earlier 4,000 is not traced: a single replica complained under `hotstuff2`,
after voters had taken 300 ms to vote for a block.

## A certificate that only one replica kept

Seed 2798 at 5b5ddbe, n = 7, barred two correct leaders in turn. The monitor was right that their views failed. The cause was a fetch timeout.

| Time | Event |
|---|---|
| 4.25 s | A faulty owner's partial batch has a quorum of acks. Only replica 4 of the correct ones has its full form. |
| 4.28 s | Both faulty members crash, and four correct ones restart. Replica 0 keeps the certificate. The others get two acks, one too few to ack a compact form again. |
| 5.19 s | Replica 0 refuses every new cut, because it omits that tip. Each quorum needs its vote. |
| 5.66 s | The others fetch the full form, after the timeout of over a second that is meant for an owner's hedge. The second leader has already proposed. |

A restored compact form now waits only as long as one that a vote needs. With that change alone on 5b5ddbe, the trace is identical until the fetch at 4.34 s,
and the acks follow at 4.36 s instead of 5.68 s. The test is `restarted_ackers_certify_a_compact_form_again_within_the_view_timeout`.

We did not log acks instead: that costs a second sync for each compact form. After a power loss of all under `partial`, more members may now fetch
the pending batches in full. We have not measured that cost.

## A collector that serves one replica

Seed 5916 at 6792ebb, n = 7, barred a correct leader under `sbft`. In every fifth slot the collector was faulty, and only one correct replica decided. The other four
timed out and broadcast their votes, but needed that replica's votes too. A decided replica broadcast only after a `Status` from f + 1 stalled peers. None was sent:
the four advanced by five slots every 130 to 200 ms, and each step restarted their retransmission timers. The view failed 850 ms after the open slot's proposal.

A vote that bypasses the collector now counts as such a `Status`. The test is `decided_replica_follows_the_peers_that_bypass_a_collector`.

We did not time the `Status` by the slot's age alone: under overload every slot is old, and each `Status` makes all peers resend up to 64 slots.
Passive members of `cheapbft` still depend on the `Status`.

## The design

[The manual](../docs/learner.md#the-leader) has the rules. These alternatives were rejected by reasoning, and not built:

| Option | Why not |
|---|---|
| Poll the oldest tip's age | A replica that starts an epoch late would count its own buffering. The age rises linearly between proposals, so one sample at each arrival gives the same integral. |
| One bound | A faulty owner can add two fetches to its lane, about 200 ms at a round trip of 30 ms. `reaction.toml` has leaders that add 20 and 60 ms. So the tight bound only moves the leader. |
| Exclude on f + 1 complaints, to catch a leader that serves a minority late | Ten liars and one slow link would exclude a correct leader |
| Every alarm ends the epoch | After a crash the alarm comes when the successor already leads, and would void its proposals |

With 5/8 of a round trip as the expected delay, the leader that adds 20 ms lasted 1.7 s.

| Seconds until the next leader's epoch, `reaction.toml` under `fixed:zyzzyva` at 1% of the rate | 80 ms late | 20 ms late | Ten lanes 60 ms late | Equivocation |
|---|---|---|---|---|
| The old rules | 1.05 | 1.04 | 1.00 | 0.21 |
| The monitor | 0.71 | 1.24 | 0.70 | 0.20 |

In its first run on 31 hosts, the monitor excluded a correct leader four seconds after ten members were killed. The bounds allow for overload by the latency of own batches,
but samples from before a term were discarded, and their average halved every 250 ms while batches took over a second. We inferred this from the reports,
which had no latency for six epochs. Both are corrected.

## What remains

- A leader that serves at most f members late stays. They fetch its proposals, and no quorum waits for them.
- Ten liars and one correct member with a slow link can move a correct leader. That also uses up the back-off, and a leader within the limit then stays for up to 128 epochs.
- A leader that faulty members keep behind can still lose its first view, and every replica sees that fail.
- A leader that proposes between its restart and its fetch of a full form can still lose a view, if the tip is already overdue at a voter that every quorum needs. No seed has shown this.

## The detailed rules at bcc580e8

[The manual](../docs/learner.md) has the outline. These are the constants and special cases, for 31 members.

### The leader

The best leader has the shortest round trips to the farthest bank and to a quorum, and is not one of the largest banks, whose hosts
are the busiest. Another member takes over if it is better by 5% in four decisions, or by 10% on a new network. Moves and replacements share a token bucket of their own.
A leader that reports a far busier host than the others gets the residual in place of its protocol.

Each replica's `LeaderMonitor` measures how long certified batches wait for a proposal. Time beyond a bound fills a leaky bucket of 300 ms or four round trips,
which outlasts epochs and terms. One proposal fills at most half of it, and it drains at a tenth of the timely time. A bucket that is four times
as large and as slow adds up the proposals beyond the limit, so that a leader that stalls every few seconds is reported too.

| A leader that | Causes | Which needs | Result |
|---|---|---|---|
| exceeds the *limit* of one round trip, the block interval, 4 syncs and 15 ms for 11 lanes, or that and two fetches for one | A complaint | 16 members | It is replaced at once, and excluded |
| loses a view in which this replica saw it fail | A complaint | 16 members | It is excluded |
| equivocates | Evidence | One member | It is replaced at once, and excluded |
| exceeds the *expected* half round trip, block interval, 2 syncs and 5 ms for any lane | An entry in the report | 11 members | The next decision replaces it, and ranks it with slow voters for 64 epochs |
| proposes late shards of its own lane, of a delayed one, or for which no lane can be blamed | The same | 11 members | The same |
| proposes a delayed lane whose shards take longer than two fetches | A complaint | 16 members | It is replaced at once, and excluded |
| votes late or is unresponsive | An entry in the report | The median | The next decision replaces it |

An exclusion lasts 64 epochs, and twice as long each time. Faulty lanes can push a correct leader beyond the expected delay, so that excludes nobody,
and each such replacement doubles the least time to the next, up to 128 epochs. A slow leader can stay for that long, which is
known issue K30. A leader that 11 members report both beyond the limit
and over 50 ms late is replaced regardless. For that, each reporter has its own such time, which neither faulty lanes nor false reports can use up. Both bounds grow with CPU pressure, and are at least half of the queueing delay.

A lost view by itself only ends the leader's term. If 11 reports attribute it to a lane that withheld shards, that lane is delayed for as long as
an exclusion: leaders propose only its certified tips.

### Late shards

A timely proposal is of no use until a quorum can vote for it. So under every protocol, a wait for its batches beyond the slot timeout counts as the leader's delay.

A coded batch is different, because its owner can give a shard to a correct leader and to too few others. Its shards are *late* while an open proposal
covers it, and the acks of 11 members are overdue. Each ack may take 1.5 round trips of its own link, four ack delays and 10 ms, plus the
allowance for the quorum lag. That time fills a bucket for the lane, which drains at a hundredth of the other time.
If 11 members report a full bucket, the lane is delayed as after a lost view. From then on only a faulty leader makes a vote wait for it.

If the nearest quorum's acks are overdue, but fewer than 11 because the others are distant, the fault may be the owner's or the ackers'.
That time counts only against the leader, since a correct one stops proposing such tips.
