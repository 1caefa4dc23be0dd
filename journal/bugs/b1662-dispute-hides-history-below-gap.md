# B1662: a dispute disowned the history below an older gap

**Found by** a model that tested the fix of B1081, and had not written it.

**Symptom.** A cluster with an excluded gap continued from old copies. Its archives replaced the abandoned blocks, but the real ones below the gap stayed `missing` everywhere.

**Cause.** If no peak matches, the dispute reaches block 1, and no proof crosses the gap to end it there.

**Fix.** The inventory records what the dispute has suspended. Once one of those segments is proven with its old files, the fork is above it, so the lower ones become inherited.

**Cost and limits.** One more field of the inventory. If the fork is in the first segment above the gap, nothing shows that it is not lower, as in B1081.

**Test.** `blocks_below_a_gap_are_valid_again_only_if_an_own_later_block_is_proven`, which fails without the fix.
