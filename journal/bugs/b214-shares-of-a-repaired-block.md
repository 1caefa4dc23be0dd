# B214: the audit stayed incomplete after the repair of an archived block

**Found by** a model that tested the operator's tools and had not written them.

**Symptom.** One byte of a pruned block's batch was damaged under `coded`. After the repair the member was healthy, and `audit` exited with 5 for good.

**Cause.** Custody read each batch by itself, and found the block's other shares in the damaged file. The audit read whole blocks, and so discarded them. The repair did not copy them either.

**Fix.** A read of a whole block adds the valid batches of its damaged copies, and the repair writes them to the new file.

**Test.** `the_repair_of_an_archived_block_keeps_its_intact_shares`.
