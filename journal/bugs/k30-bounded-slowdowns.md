# K30: four ways in which faulty members cost time (partly open)

**Found by** the models that built and reviewed these parts, who listed them as known issues. None loses data or changes an answer.

## A swinging load stopped learning (fixed, except near an overload)

**Cause.** Epochs are compared only at equal loads, or faulty banks would choose the protocol by loading the trials of the others. Each change of
the load by 60% erased all samples, so a protocol that added 100 ms ran in 300 of 300 epochs.

**Fix.** Under rules version 4, samples are grouped by their load and that of the epoch before, and a change only suspends a group. Under eight
patterns of the load, the slow protocol now runs in 8 to 17 of 300 epochs.

| Earlier attempt | Result |
|---|---|
| Keep the groups in an overload too | Stalls looked like steps of the load, and caused a trial. So groups end at saturated links or 65% of the CPU. |
| Keep only the epochs just after a step | With two epochs at each load, every trial fell between them: 293 of 300 epochs |
| Apply an offset only from its load on, as before | Each trough resumed the slow protocol: 151 of 300 epochs. That also showed [B140](b140-mode-hides-reversals.md). |

**Cost.** Up to 16 more groups of eight samples in the state. While a load swings, its peak's protocol also runs in unmeasured troughs.
Faulty banks that give every trial a load of its own still prevent its comparison.

**Tests.** `rewards_correct_the_prior_although_the_load_changes_in_every_epoch` and `members_that_vary_the_load_cannot_hide_a_slow_protocol`.
`members_that_vary_the_load_cannot_frame_a_protocol` guards the reason for the old rule.

## A leader that is late for f + 1 members stayed for 128 epochs (partly fixed)

**Cause.** All replacements on f + 1 reports shared one back-off. Faulty lanes can make any correct leader later than expected, so they could use it
up, and then lead as slowly as the timeouts allow.

**Fix.** A monitor clips the reported excess to 50 ms, unless the leader has exceeded the limit, which faulty lanes cannot cause. Under rules version 4,
f + 1 reports above the clip have a back-off of their own. The tests are `delays_that_faulty_lanes_explain_do_not_protect_a_leader_beyond_the_limit` and
`reported_excess_is_clipped_unless_the_leader_has_exceeded_the_limit`.

f liars and one slow link could still use up that second back-off. As a model that reviewed this entry proposed, each reporter now has its own, and a replacement
needs f + 1 reporters outside theirs. `false_reports_and_a_slow_link_do_not_protect_a_leader_that_other_members_report` failed before.

| Other design | Why not |
|---|---|
| One reporter outside its back-off suffices | The liars could join each slow link in turn. `liars_that_join_another_slow_link_in_each_epoch_cannot_churn_leaders` guards that. |
| Charge the first back-off to its reporters too | Faulty lanes make all correct members report a correct leader, truthfully, so all would be charged. By delaying their lanes for a third of the members at a time, they would also move the leader nearly three times as often. |

**Cost.** f liars and one slow link can move the leader twice in 128 epochs instead of once, and each further f + 1 members with slow links once more. `explain` shows at most 50 ms for a leader within the limit.

### A leader that slows the banks (rules version 6)

After false reports, a leader within the limit or within 50 ms still stayed for up to 128 epochs. By `leader_delay` alone that cannot be helped: f liars and one slow link send the same reports about every correct leader.
So any rule on that field which replaces such a leader within k epochs lets them replace a correct one every k epochs. With a back-off of at most eight epochs, the test of churn had 64 leaders instead of five.

**Fix.** The reports also have each member's own median latency, which a faulty lane does not raise, and a slow leader does. With `replaces_slowing_leaders` the learner keeps two baselines of it for each member.
A member is slowed after three samples that exceed both by an eighth. f + 1 reports of a delay then replace the leader despite the back-off if a majority is slowed, or f + 1 members outside back-offs of their own.
Such replacements are at least 10 epochs apart.

| Other design | Why not |
|---|---|
| Refund the back-off if the successor is not reported for k epochs | The liars pause for k epochs. Not built. |
| Let a quorum of reports bypass the back-off | Faulty lanes make a quorum report any correct leader. Not built. |
| One baseline, of the median over all members | Liars move that median between the nearest and the farthest sites. Not built. |
| Only the measured latency, or only its ratio to the replay | The first rises with each leader's site, so that one replacement causes the next. False links change the second. Not built. |
| The replay as the baseline | Real hosts are far above it, so a busy cluster would change its leader every 10 epochs for good. Not built. |

In the simulator, with the back-off used up, a leader that adds 35 ms to 105 stayed for the remaining 16 or more epochs under version 5, and goes within 5 under version 6. In the learner's test it is 128 against 4.

**Cost.** 18 bytes of state for each member. Members that really slow most banks, and make leaders look late, can move the leader once in 10 epochs; so can an honest slowdown, until it is the baseline.
f liars and one slow link can move it once more in 128 epochs.

**Tests.** `late_leaders.rs` in the learner's and the simulator's tests. The former expected failure demanded a replacement on the very reports for which
`leader_that_f_plus_one_members_report_late_is_replaced_but_reports_cannot_churn_leaders` forbids one. Its successor keeps the name, gives the slow leader its effect on the latency, and demands 4 epochs instead of 10.
No test of churn changed.

**What stays.** A leader that slows f + 1 to 15 of 31 banks stays for up to 128 epochs once those have used up their back-offs, since f liars and a few slow links report the same.
`leader_that_slows_a_minority_again_is_replaced_soon` is expected to fail. A slowdown that has lasted for about 100 epochs under other leaders, or saturated links or CPUs, also hides a slow leader.

A model that had not written this code removed the back-off of the slowed members. That test then passed, but ten liars and one slow link moved a correct leader 53 times in 500 epochs, against a limit of 8.
The reports are the same in both cases, if the slow link recovers with each move. A budget of f moves without a back-off would pass both tests, but the liars can spend it first, so it was not built.

A leader that is late for at most f members stays for good. Their reports are those of f liars, who must not be able to move a leader at will.

## False delays hold a terminal for 24 s (open)

This is the promised bound. `false_delays_cost_no_more_than_silence` demands 5 s, and is expected to fail. For those 5 s, ten replicas that falsely report
a delay send a terminal what ten correct ones send in a real stall. So a terminal that reaches an eleventh in time also does so in every stall, and that
[storm](../client-hedging.md) kept a cluster from recovering.

We tried it, with `DELAYED_ROUND_FACTOR` at 1. The test passed. But a stall of 7 s caused 1,301 handshakes of 100 terminals against a limit of 100,
and uneven queues 12,381 copies of 60,000 requests against a limit of 3,600. Holding a terminal for the whole time needs the first ten replicas of its order, which a hash of its key chooses.

## `hotstuff2` needs no censorship timer

A quorum leads in turn, so two correct leaders are adjacent, and the first one's block commits.
`rotating_leaders_that_censor_delay_no_request_for_a_censorship_timeout` passes without any change: with three censors among ten, no correct bank waits 500 ms.
