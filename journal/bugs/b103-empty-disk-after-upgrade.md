# B103: an empty disk was healthy after an upgrade

**Found.** By a model that tested the operator's procedures and had not written them. A member that began the upgrade without data
was healthy while it lacked over 100 blocks.

**Cause.** It ordered no rejoin, and no ack is overdue before the second review.

**Fix.** That of [B1](b1-fault-margin.md): the member reports what it lacks, whatever the replicated state says.

**Tests.** Those of B1, and `member_that_began_the_upgrade_without_data_is_faulty_until_it_has_the_history`, which fails if absent blocks are left out of the claim.
