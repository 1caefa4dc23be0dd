# B6000: a paused replica blamed its clock, its links and healthy members

**Symptom.** After SIGSTOP for 10 s, the status named a false cause in all of 8 tries that polled it every 20 ms: `clock_skewed`,
`batches_lost`, `lane_stalled`, `silent` or `unreachable`. Each lasted for about 100 ms, and some stayed in the timeline.
After a stall, the replica's own summary also became the mark of each silent member.

**Cause.** Every timeout expires during a pause, and the waiting messages carry old clock readings. Only the sentence for
`stalled` and one kind of row took the pause into account.

**Fix.** The correction is in one place, where the core thread's status is published, so it also covers the log and the metrics.
For 3 s after a pause, whatever derives from a timeout or a clock keeps its earlier value. Readiness and the fault margin
stay current, since an optimistic value could mislead an operator. A stall's suspects have a row of their own.

**Cost.** A member that fails during the pause is named up to 3 s later.

**Tests.** `test_a_paused_replica_blames_only_its_pause` and `test_a_stall_names_its_duration_and_the_members_that_are_down`. Both fail with 0.6.0.
