# B192: a restored member is healthy too early (open)

**Found by** a model that tested the operator's procedures and had not written them.

**Symptom.** In 12 of 30 restores the margin was 1 while up to 255 fetched blocks were only in memory. No loss was shown.

**Cause, by reading.** `fill_blocks` reports heights as stored that `add_fetched_block` has only queued.

It has no fix and no test yet.
