# B864: a bank without a replica read every live net position

**Found by** two models that tested readers and upgrades on real processes, and had not written the code.

**Symptom.** Its admin key listed the caps before and after a payment between two other banks, and so read the amount. `net-positions` hid it.

**Cause.** The query for net positions checked membership, and that for the table of caps only the admin role.

**Fix.** Both use `can_read_all_positions`. Such a bank gets only its own row, so it no longer sees other banks' caps. Replicas of 0.5.0 still give the whole table.

**Test.** `bank_without_a_replica_lists_only_its_own_cap`.
