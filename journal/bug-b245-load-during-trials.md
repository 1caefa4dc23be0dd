# B245: load that one member sends only during trials keeps a slow `leaderless` (open)

**Found by** a model that tested the learner and had not written it.

**Symptom.** At n = 4 on real processes, `leaderless` was made slow (p95 about 455 ms, against 265 ms under `zyzzyva`). One bank sent about 3,000 valid transfers a second,
only in the first epochs of another protocol. Each trial returned to `leaderless`, which ran for 32 to 67 of about 75 epochs in 6 of 11 runs. In the other 5, stalled
rounds on the busy host ended it first. Without that load it ran for 6 to 13. In the learner's tests at n = 31, 336 of 350 epochs are slow, against 4.
With link delays alone, the member could not also cause the slowdown (6 settings).

**Cause.** The trial's samples fall into another load group (`RewardHistory::select_group`), so `take_comparison` never completes and `leaderless` gets no offset.
The charge of [B223](bug-b223-trial-hides-the-next-slowdown.md) needs an existing offset. Each trial doubles `trial_dwell`, up to 128 epochs, and the fix of
[B218](bug-b218-dwell-keeps-a-slow-protocol.md) bypasses only the wait between switches.

**Not fixed.** No fix was tried. A quorum can bar the slow protocol or pin another.

**Test.** `member_that_loads_only_trials_cannot_hide_a_slow_protocol` is expected to fail. `trial_at_a_constant_load_ends_a_slow_leaderless` is its control.
