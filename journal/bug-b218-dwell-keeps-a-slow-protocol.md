# B218: the dwell time keeps a slow protocol for up to 128 epochs

**Found by** a model that compared the manual with the promises and had not written the learner. It was not run on real processes.

**Symptom.** In the learner's tests at n = 31, one member with an inactive lane loads each `leaderless` epoch. After 140 epochs, `leaderless` becomes
300 ms slower for all banks. It stays for 121 epochs, against 3 without that member's load, and 2 under rules version 3.

**Cause.** The member causes reversals, which raise the dwell time to 128 epochs. Since the fix of [B51](bug-b51-protocol-thrashing.md), a change of the load no longer
ends that wait after frequent switches. The wait blocks switches and trials, whichever protocol runs and however slow it is.

**Fix.** Under rules version 4, the dwell time does not delay a switch or a trial from a speculative arm, which one slow voter or lane can slow, to an arm
that is not. Each such departure needs a return, which waits, so the switches stay bounded. A trial is needed if the slowdown begins in the middle of a stay.

**Cost.** A member that causes reversals now keeps the cluster on an arm with a leader for nearly all epochs, instead of half of them. A consortium that
allows only speculative arms has none to leave for, and still waits.

**Tests.** `slow_leaderless_is_left_within_five_epochs_after_one_member_has_caused_reversals` (121 epochs before the fix) and
`leaderless_that_slows_down_during_a_long_dwell_time_is_left_within_five_epochs` (100 of 100 epochs before, 3 or 4 after).
The tests of B51 pass with unchanged bounds.

**What remains.** With only `leaderless`, `sbft` and `cheapbft` allowed, the slow protocol stays for 121 epochs, against 3 without that member's load. No fix was tried.
`slow_leaderless_is_left_within_five_epochs_for_a_speculative_protocol_after_reversals` is expected to fail. Load during trials has the same symptom: [B245](bug-b245-load-during-trials.md).
