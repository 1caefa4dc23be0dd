# B218: the dwell time keeps a slow protocol for up to 128 epochs (open)

**Found by** a model that compared the manual with the promises and had not written the learner. It was not run on real processes.

**Symptom.** In the learner's tests at n = 31, one member with an inactive lane loads each `leaderless` epoch. After 140 epochs, `leaderless` becomes
300 ms slower for all banks. It stays for 121 epochs, against 3 without that member's load, and 2 under rules version 3.

**Cause.** The member causes reversals, which raise the dwell time to 128 epochs. Since the fix of [B51](bug-b51-protocol-thrashing.md), a change of the load no longer
ends that wait after frequent switches. The wait blocks switches and trials, whichever protocol runs and however slow it is.

**Fix.** None was tried. A dwell time that delays only the return to a speculative protocol would bound the switches too, since each departure needs a return.

**Tests.** `slow_leaderless_is_left_within_five_epochs_after_one_member_has_caused_reversals` is expected to fail.
`slow_leaderless_is_left_within_five_epochs` is the same run without the load.
