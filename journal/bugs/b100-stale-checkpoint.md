# B100: a statement with wrong balances after an upgrade

**Found by** a model that tested the operator's tools and had not written them.

**Symptom.** Release 0.2.0 was killed during a close of the day, which the upgrade discarded. f + 1 correct replicas then signed a statement
whose balances included the discarded transfers.

**Cause.** The balance checkpoint of that close stayed, and its height got another block. A statement took any checkpoint as its anchor.

**Fix.** A checkpoint counts only if the block at its height closed a day. That also repairs clusters that have already upgraded. A new
close at the same height overwrites the file, unless the replica skips that block with a snapshot; that case remains.

**Cost.** A statement reads one more block.

**Test.** `a_checkpoint_of_a_block_that_closed_no_day_is_ignored`.
