# B245: load that one member sends only during trials keeps a slow `leaderless` (fixed under rules version 6)

**Found by** a model that tested the learner and had not written it.

**Symptom.** At n = 4 on real processes, `leaderless` was made slow (p95 about 455 ms, against 265 ms under `zyzzyva`). One bank sent about 3,000 valid transfers a second,
only in the first epochs of another protocol. Each trial returned to `leaderless`, which ran for 32 to 67 of about 75 epochs in 6 of 11 runs. In the other 5, stalled
rounds on the busy host ended it first. Without that load it ran for 6 to 13. In the learner's tests at n = 31, 336 of 350 epochs are slow, against 4.
With link delays alone, the member could not also cause the slowdown (6 settings).

**Cause.** The trial's samples fall into another load group (`RewardHistory::select_group`), so `take_comparison` never completes and `leaderless` gets no offset.
The charge of [B223](b223-trial-hides-the-next-slowdown.md) needs an existing offset. Each trial doubles `trial_dwell`, up to 128 epochs, and the fix of
[B218](b218-dwell-keeps-a-slow-protocol.md) bypasses only the wait between switches.

**Fix.** A table of eight load strategies and six sets of allowed protocols showed more ways to the same result. Each change is under rules version 4.
The counts are slow epochs of 100 in the learner's tests.

| The member's load | Change | Before | After |
|---|---|---|---|
| Only in trials | A cost does not fall as the load rises. So a trial that saves a third of the wait counts against each epoch of its baseline that had no higher load. | 90 | At most 5 |
| Pauses in trials, or saturates the links in them | A speculative arm is charged with its lasting error while it can get no trial, whatever spoiled the last one | 90 | At most 12 |
| Five levels, in an order that evicts every load group | Six epochs of any loads below an overload show a lasting error too | 100 | At most 30 |
| None, with only `sbft` and `hotstuff2` allowed | The charge of a speculative protocol is no longer the prior of the unmeasured ones | 100 | At most 5 |

| Other design | Why not |
|---|---|
| Leave the f largest lanes out of the load | A member's terminals can use any lane, and the omitted load still delays the others. Not built. |
| Count overloaded epochs among the six | It failed `overload_causes_neither_a_trial_nor_a_return_to_full`. |

**Cost.** A slowdown that every arm would suffer is charged to a speculative arm if its trial was inconclusive or is not due. That arm is then left for 256 s.
The learner's state holds up to 16 more samples.

**What remains.** A slow arm that is not speculative stays if the member's load pauses only in its trials, or makes them about as slow. The first gives the learner
the same inputs as a member that loads the best protocol to frame it, where `members_that_vary_the_load_cannot_frame_a_protocol` demands that it stays.
In the second, no other arm is ever measured to be faster. One member other than the leader cannot cause the slowdown of such an arm.
A trial at an equal load that happens to be slow still clears any arm for 256 s. That happened once on a busy host, without any member's load.

**On real processes** `leaderless` then ran for 6, 18 and 22 of about 73 epochs. In the last two runs, stalled rounds on the busy host ended it.

**Tests.** `member_that_loads_only_trials_cannot_hide_a_slow_protocol` and four tests in `adversarial_load.rs` failed before the fix.
`load_that_pauses_only_in_trials_cannot_keep_a_slow_robust_protocol` is expected to fail.

**Under [the replay learner](../learner-replay.md)**, a lower load explains at most 2 ms of a difference for each 1,000 requests a second. So a pause neither frames a protocol nor hides a slow one, and that test passes.

## A load that makes the next protocol as slow (rules version 6)

**Cause.** An error that the trial had too counted as common to all protocols, whatever its load. That acquitted a slow protocol, unless it was speculative.

**Fix.** With `discounts_loaded_trials`, the learner records the lowest load at which each protocol has had a lasting error. A protocol that has the common error at a lower load than all others is charged with it:
for 32 s if that load is a sixteenth lower, and for 256 s if a third. The next protocol then runs until it has the error at the low load too, which ends the charge at once.
So the members must go on slowing every protocol, and gain nothing from the slow one.

| Slow epochs in the learner's test, of 500 | Version 5 | Version 6 |
|---|---|---|
| Trials at 1.33 or 1.11 times the load | 491 to 497 | 25 to 27 |
| The same load for the first epochs after a trial too | 491 to 497 | 50 to 58 |

| Earlier attempt | Result |
|---|---|
| A trial at over 1.5 times the load acquits no protocol | Near the capacity, less suffices to slow a trial. It also compared single epochs, so a load that varied by 60% left the best protocol for 523 of 2,000 epochs. |
| Keep each protocol's lowest peak load for good | One quiet window charged `leaderless` again and again: 846 of 2,000 epochs, with a load that varied by 30%. Only the latest window now charges a protocol. |

**Cost.** While every protocol is slow and the load of each epoch varies, the second best runs more often: in 38 to 156 of 2,000 epochs at 15 to 60%, against 15 to 44 under version 5, and no more often at 5%.
Members whose load slows every protocol, and is higher in trials, can have the best one left until the load halves, or for those 32 or 256 s. No run on real processes was made.

**Tests.** `load_that_slows_only_trials_…` and `slightly_higher_load_in_trials_cannot_keep_a_slow_robust_protocol` run both versions. `members_that_slow_every_protocol_frame_one_only_while_their_load_lasts`,
`varying_honest_load_rarely_charges_a_common_error_to_the_best_protocol` and `members_that_slow_each_robust_protocol_in_turn_cannot_make_it_thrash` bound the cost. No earlier test of poisoning or thrashing changed.

**Limits.** A trial that is slow at an equal load still clears a protocol. That needs members who can slow the other protocol at will, as one can if the consortium allows only `cheapbft` and `sbft`.
A robust protocol is charged with nothing while the links are over 40% busy, since the batches may then cause its error.

A model that had not written this code tried to remove each limit. Each change made that limit's test pass, and was not kept:

| Expected failure | Change | Tests that then failed |
|---|---|---|
| `slow_robust_protocol_ends_although_the_links_are_half_busy` | Charge a robust protocol at any load of the links | An overload while ten members catch up was charged to the running protocol. A higher threshold would only move the limit. |
| `slow_protocol_ends_although_its_first_trial_was_as_slow_at_an_equal_load` | The common error decays by a 16th in each sample instead of a 2,048th | Six, among them that of futile trials, with 156 epochs, and that of switches under sabotage |

Until the next trial, the second case has the reports of a slowdown that all protocols share. So finding it within k epochs takes a trial every k epochs of every such slowdown.
