# B69: a restart forgot pending repairs

**Found.** By a model that tested the operator's procedures and had not written them. After a restart, a replica showed a margin
of 1 where its peers showed 0.

**Cause.** The epoch of a member that it had not heard was estimated from key changes alone.

**Fix.** The replica searches its stored blocks for the epoch of that member's last batch.

**Cost and limits.** If those blocks are pruned, every earlier rejoin shows as pending until the member is heard.

**Tests.** `health::restart_does_not_forget_rejoins_that_a_silent_replica_has_missed`.
