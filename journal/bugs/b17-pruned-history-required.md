# B17: pruned history was required again

**Found.** By a model that tested custody and had not written it. After three of four disks were replaced, the margin was -2 and
pruning stopped, although nothing was lost.

**Cause.** A rejoin withdraws a member's release, and an empty disk has released nothing, so the retained height fell.

**Fix.** Each ack repeats the retained height, and also releases blocks that no peer stores. That needs no new rule of execution.

**Tests.** `test_history_that_all_have_pruned_is_owed_by_nobody`.
