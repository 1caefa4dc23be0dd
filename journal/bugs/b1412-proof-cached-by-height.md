# B1412: the offline commands remembered a proof by its height

**Found by** a model that tested the operator's tools and had not written them, by reading. It was not shown on real processes.

**Cause.** After following a chain of blocks with retired signers, a command accepted any validly signed block at those heights. Overlapping segments of another party's archive can supply a second one, which retired keys have forged.

**Fix.** It remembers the start of each proven digest. That costs 16 bytes for each followed block.

**Test.** `proof_of_a_height_covers_no_other_block_at_that_height`, of the cache alone. It fails if the digest is ignored.
