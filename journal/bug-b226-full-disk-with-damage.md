# B226: a full disk with one damaged block neither repaired nor pruned

**Found by** a model that tested storage and had not written it.

**Symptom.** A member with an archive stayed `disk_full` after `retention_bytes` was set, although all peers had the damaged block.

**Cause.** Pruning waits until each damaged block is archived, and a full disk fetched nothing.

**Fix.** On a full disk the store requests the damaged heights that the archive lacks, and queues their blocks for the archive, which needs no space in the data directory.
It drops any other fetched block, so the replica's own test of the disk is gone. Repairing from the reserve was rejected: a deleted segment can be larger than it.

**Limits.** The member must run to fetch the block, so a start without any free byte still needs some space freed in this case.

**Test.** `a_full_disk_fetches_only_damaged_blocks_and_into_the_archive`.
