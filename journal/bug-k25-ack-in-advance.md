# K25: an ack made in advance survives a rejoin (open)

**Found.** By the model checker. A liar acks a forged batch under its next incarnation and rejoins. With f further liars, the
batch has f + 1 acks.

**Cause.** A rejoin keeps the member's keys.

**Fix.** None is possible. Whoever controlled the replica has read its keys, so after the rejoin it can open a link and make any
statement that the repaired replica can. Binding acks to the rejoin's nonce would stop only delayed messages: the nonce is in the
log, and the same attacker repeats the ack with it. Peers can tell the two apart only by a secret that is created after the repair
and authorised without the old keys. That is a key replacement, which voids such acks.

**Cost and limits.** A member that has lied counts as faulty until its keys are replaced.

**Tests.** `repairs::ack_that_a_liar_made_in_advance_ends_with_its_rejoin` is expected to fail.
