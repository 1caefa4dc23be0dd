# B168: a failed read is served as an absence

**Found by** a model that tested the operator's tools and had not written them, by reading.

**Symptom.** A source whose disk failed one read would tell a rebuilding member that it lacked the payload. Once all peers have denied a pruned height,
that member gives it up until its next scrub. The storage test shows the failed read; the loss was not reproduced on a cluster.

**Cause.** The store's reads return what they could read, and `read_response` knew only of an unavailable archive.

**Fix.** The store counts failed reads of the log, the archive and the `.payloads` files. If the count rose during a read, the response ends before
an answer that implies an absence: none, or shards in place of the fallback requests. Invalid bytes in a `.payloads` file do not count, since they stay invalid.

**Cost.** A source with a sector that stays unreadable never denies those payloads, and withholds its shards of them from a retry. The count is shared,
so a failure on another thread can also delay an answer.

**Damaged blocks.** After a block was marked as damaged, reads no longer reached the disk, so later requests got a denial. The response now also ends before an absence at a height
that waits for repair, in the log or in the archive. The requester has that block, so the source can fetch it and then answers.

**Tests.** `an_unreadable_payload_counts_as_a_failed_read_and_an_absent_one_does_not`, `shards_imply_an_absence_only_in_place_of_fallback_requests`,
`payload_of_a_damaged_block_is_not_denied`.
