# B837: a restarted replica signed a summary of the wrong blocks

**Found by** a model that checked recorded histories of real processes and had not written the code.

**Symptom.** While a replica filled the gap below a fetched snapshot, it signed a summary with 209 rows for a period that has 132. With f faulty members, that completes a false statement.

**Cause.** The binary search for a period's first block takes a probe inside a gap for late, so its result can be too low. The guard only checked that this block was readable, which it was if the fill had stored it meanwhile.

**Fix.** `find_height_before` checks the block's ledger time, for both ends of the period, and otherwise refuses as `not_ready`. The search has already proved that the earlier blocks precede the period.
The other callers of `find_heights` use its start only as a lower bound. It costs one read of a header.

**Test.** `period_never_starts_too_early_while_a_gap_is_filled` ends the gap after each number of reads in turn.
