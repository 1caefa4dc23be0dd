# B125: One archive's page skipped retained and future credits

**Found by.** A model that tested the clients' fixes and had not written them.

**Symptom.** All replicas had pruned block 1. A liar answered with an empty page whose `next` was block 1,000,000, and `feed --all` exited
with 0.

**Cause.** The fix of B20 accepted one replica's page if it started in a pruned block, wherever it ended.

**Fix.** The page is halved until f + 1 replicas have also pruned its last block. Within pruned blocks, one archive can still omit rows.

**Cost.** One more poll for each such page.

**Test.** `one_archive_cannot_skip_blocks_that_others_retain`.
