# B1050: an archive of an abandoned chain was complete after a restart

**Found by** a model that tested these fixes and had not written them.

**Symptom.** After a continuation from old copies, one member kept its archive. Once pruning had passed its end, a restart made it complete. `find-payment` denied a settled payment, and a peer restored the abandoned blocks.

**Cause.** The fix of B1011 kept the divergence only in memory, and compared only with retained blocks. Nothing compared a segment's parent with the previous segment.

**Fix.** The inventory records the [disputed heights](b1081-joined-and-inherited-archives.md), and each inspection compares a proven segment with both neighbours. The first fix withdrew the whole archive, which caused B1081.

An archive that was stopped until pruning had passed its end shares no height with the data directory. It is compared with the peaks of the first retained block, also by the offline commands, and so is each segment above a gap.

**Cost.** Each inspection reads two more footers and tables, and above a gap two blocks.

**Without a peak.** If no peak ends among the abandoned blocks, the archive looked like a correct one that was only stopped. A replica now [detects a copy of its files](k5-old-disk-votes.md#a-copy-of-the-files), and records the copy's height and the time of that start.
If the archive ends above that height and before that time, and the data directory lacks its last block, its blocks above the copy are disputed, also for the offline commands. The rule has no state in the inventory, so neither its loss nor release 0.5.0 can drop it.

A restored volume, or a copy whose loss a peer has proven, records [the first new block](b3200-b3202-late-regressions.md) instead, which disputes an archive that ends above it.

**What remains.** Such a member has no evidence if the first new block that it stores is above its archive's end. The ledger's state names the last height of each day, and a block the last row of each bank. Either shows the difference only if a close, or an idle bank's last row, falls among the abandoned blocks, so neither was built.
Without such evidence no fix is possible: the archive and the data directory could be those of a correct archive that was only stopped. The archive then serves those blocks until a peer
supplies the next segment, which its first repair asks for. Withholding them would hide the blocks below every real gap, and those of every stopped archive from `find-payment`.

**Tests.** `forks::*` in the archive's tests, and `test_search_ignores_an_abandoned_chain_whose_heights_are_pruned`. `stopped_archive_supplies_no_abandoned_block_below_a_gap` is expected to fail.
