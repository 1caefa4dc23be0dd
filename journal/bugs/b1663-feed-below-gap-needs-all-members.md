# B1663: below a gap, a feed failed while one member was down

**Found by** a model that tested the fix of B841, and had not written it. Release 0.5.0 has it too.

**Symptom.** After key changes, a feed below a gap exited with 5 while one of four members was down, although three archives had its blocks.

**Cause.** The client asked for rows without a proof only after every member had refused the proof.

**Fix.** It also asks if some are absent, and keeps the first error unless f + 1 agree.

**Cost.** Such a read first waits for the absent member's timeout. A read of blocks that are really pruned makes one more poll before it fails.

**Test.** `rows_without_a_proof_are_read_while_a_member_is_absent`, which fails without the fix.
