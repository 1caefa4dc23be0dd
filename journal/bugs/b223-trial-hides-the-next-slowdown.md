# B223: a slowdown that ends during its trial hides the next

**Found by** the model that fixed [B218](b218-dwell-keeps-a-slow-protocol.md), in the learner's tests. It was not run on real processes.

**Symptom.** At n = 31, `leaderless` was 300 ms slower for three or four epochs, recovered, and became as slow again for good. It stayed for all 350
remaining epochs of the run, against four without the first slowdown. No lane was reported late.

**Cause.** The first slowdown caused a trial, which rightly blamed no arm, but stored offsets for 256 s. An arm with an offset gets no further trial,
and only a trial could change the offset of `leaderless`. A slow member sees each trial, and can behave well after it.

**Fix.** Under rules version 4, a speculative arm that has an offset is charged with a stationary error that neither its offsets nor the common error explain,
if that exceeds a third of the wait. Further trials would not do: each could be evaded in the same way, and they are up to 128 epochs apart.

**Cost.** Within 256 s of a comparison, a new slowdown that every arm would suffer is charged to the running speculative arm, which is then left for 256 s.

**Test.** `slowdown_that_ends_during_its_trial_does_not_hide_the_next`.

Eight runs on real processes were inconclusive. Pausing all replicas on a busy host also stalled the rounds, or the run ended first, so none showed this charge.
In one, `leaderless` ran for 55 of 67 epochs at a p95 of 717 ms, although two trials measured under 480 ms for `zyzzyva`. That was not traced. Its predictions varied between
340 and 700 ms, so the pauses probably counted as changes of the network, which discard all samples.
