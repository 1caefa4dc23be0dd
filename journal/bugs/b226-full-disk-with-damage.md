# B226: a full disk with one damaged block neither repaired nor pruned

**Found by** a model that tested storage and had not written it.

**Symptom.** A member with an archive stayed `disk_full` after `retention_bytes` was set, although all peers had the damaged block.

**Cause.** Pruning waits until each damaged block is archived, and a full disk fetched nothing.

**Fix.** On a full disk the store requests the damaged heights that the archive lacks, and queues their blocks for the archive, which needs no space in the data directory.
It drops any other fetched block, so the replica's own test of the disk is gone. Repairing from the reserve was rejected: a deleted segment can be larger than it.

**A start without space.** Another testing model showed that a member whose disk had run out still exited at each start. The start waited only for released blocks, and a member with
an archive releases none. It now waits whenever the retention requires a step that it cannot take yet. Meanwhile it fetches the damaged blocks and writes them to the archive.
That precedes the handshake, so it fetches only once a quorum claims no later key change.

**Cost.** A start with less than two free segments whose archive fails now stays `starting`; it used to run until the space was gone. With more space it runs, and can stop once more before the block has arrived.

**Tests.** `a_full_disk_fetches_only_damaged_blocks_and_into_the_archive`, `start_without_space_waits_until_a_damaged_block_is_fetched_into_the_archive`, `a_start_that_waits_for_pruning_fetches_missing_blocks`.
