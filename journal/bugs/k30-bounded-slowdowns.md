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

**What stays.** After false reports, a leader within the limit or within 50 ms still stays for up to 128 epochs. So does a slower one, if its own reporters have
used up their back-offs, as after a series of faulty leaders. The learner sees only reports, and f liars and one slow link send the same ones about every correct leader. So
any rule that replaces such a leader within k epochs lets them replace a correct one every k epochs.

`leader_that_f_plus_one_members_report_late_is_replaced_soon_after_false_reports` demands k = 10, and is expected to fail. On the same reports,
`leader_that_f_plus_one_members_report_late_is_replaced_but_reports_cannot_churn_leaders` allows five leaders in 500 epochs. With a back-off of
at most eight epochs, the first passed and the second had 64 leaders.

Rules version 6 changes nothing here. Two more designs were considered and not built. One refunds the back-off if the successor is not reported for k epochs, but the liars then pause for k epochs.
The other lets a quorum of reports bypass the back-off, but faulty lanes make a quorum report any correct leader.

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
