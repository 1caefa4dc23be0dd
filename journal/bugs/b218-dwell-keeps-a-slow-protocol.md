# B218: the dwell time keeps a slow protocol for up to 128 epochs

**Found by** a model that compared the manual with the promises and had not written the learner. It was not run on real processes.

**Symptom.** In the learner's tests at n = 31, one member with an inactive lane loads each `leaderless` epoch. After 140 epochs, `leaderless` becomes
300 ms slower for all banks. It stays for 121 epochs, against 3 without that member's load, and 2 under rules version 3.

**Cause.** The member causes reversals, which raise the dwell time to 128 epochs. Since the fix of [B51](b51-protocol-thrashing.md), a change of the load no longer
ends that wait after frequent switches. The wait blocks switches and trials, whichever protocol runs and however slow it is.

**Fix.** Under rules version 4, the dwell time does not delay a switch or a trial from a speculative arm, which one slow voter or lane can slow, to an arm
that is not. Each such departure needs a return, which waits, so the switches stay bounded. A trial is needed if the slowdown begins in the middle of a stay.

**Cost.** A member that causes reversals now keeps the cluster on an arm with a leader for nearly all epochs, instead of half of them.

**Tests.** `slow_leaderless_is_left_within_five_epochs_after_one_member_has_caused_reversals` (121 epochs before the fix) and
`leaderless_that_slows_down_during_a_long_dwell_time_is_left_within_five_epochs` (100 of 100 epochs before, 3 or 4 after).
The tests of B51 pass with unchanged bounds.

## With only speculative arms

With only `leaderless`, `sbft` and `cheapbft` allowed, the slow protocol still stayed for 121 epochs.

**Fix.** While the dwell time prevents a trial, the running arm is charged with its lasting error, as in [B245](b245-load-during-trials.md). It is left at once for an arm
whose offset is lower by a third of the wait. Offsets depend on the load, so members could make two arms take turns. These switches therefore have a rate limit of their own.

**Cost.** Faulty members get five more switches, and then one in 16 epochs. Once they have used those, a slow arm stays for up to 16 epochs more.

**Tests.** `slow_leaderless_is_left_within_five_epochs_for_a_speculative_protocol_after_reversals` failed before the fix.
`members_that_slow_each_speculative_protocol_in_turn_cannot_make_it_thrash` bounds the switches.
