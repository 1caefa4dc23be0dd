# B16: heights just below a gap were never fetched

**Found.** By a model that tried suspected losses on real processes and had not written the code. After 400 s a restored member
lacked heights 120 to 150, and its peer only 132 to 150.

**Cause.** After each stall the fill skipped twice as many heights, at the same offsets in every pass.

**Fix.** Peers state their gaps. The fill skips exactly what none of them stores, and asks only those that claim a block.

**Cost and limits.** A member states at most 64 gaps.

**Tests.** `test_restored_member_fetches_the_blocks_just_below_a_gap`.
