# B69: a restart forgot pending repairs

**Found.** By a model that tested the operator's procedures and had not written them. After a restart, a replica showed a margin
of 1 where its peers showed 0.

**Cause.** The epoch of a member that it had not heard was estimated from key changes alone.

**Fix.** The replica searches its stored blocks for the epoch of that member's last batch.

**Cost and limits.** If those blocks are pruned, every earlier rejoin shows as pending until the member is heard.

**Tests.** `health::restart_does_not_forget_rejoins_that_a_silent_replica_has_missed`.

## With a lane that is ahead of its replica

**Found** by a model that tested the core and had not written it. The margin was again too high after a restart, if the unheard member had a fast clock,
or had returned for under a second.

**Cause.** A batch's timestamp says nothing about what its owner has executed.

**Fix.** Under rules version 4, the replicated state keeps the epoch of each member's latest report. Its signer has entered the epoch before that one.

**Cost and limits.** Eight bytes of state for each member. A restarted replica also counts a repair that the unheard member executed in its last epochs.
Rules version 3 keeps the old estimate.

**Test.** `restart_does_not_forget_repairs_that_a_replica_with_a_fast_clock_has_missed`.

## With a member that is down during the activation

**Found** by a model that tested the core and had not written it. When rules version 4 became active, a restarted replica showed two completed repairs
as pending again, at a margin of −1 instead of 0.

**Cause.** A member without a recorded report counted as being in epoch 0.

**Fix.** The old estimate applies to such a member, up to the last epoch of rules version 3. So it cannot hide a repair after the activation.

**Cost and limits.** Twelve bytes of state in an upgraded cluster. For earlier repairs, that member keeps the error of version 3 until it reports.

**Test.** `activation_of_rules_version_4_leaves_only_missed_repairs_pending`.
