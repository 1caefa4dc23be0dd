# B840: A feed passed an existing remittance as pruned

**Found by.** A model that tested feeds, statements and lookups and had not written them. Two others found it independently.

**Symptom.** While the only archive with a reservation was down, a follower printed its credit with `has_pruned_remittance` and moved on. On a page of five chunks, one chunk's `too_old` marked rows of another.

**Cause.** A `receipts` query concluded `too_old` unless the home replica had failed. `fetch_encrypted_receipts` kept the last chunk's error. By reading, a replica also refuses a whole query once the blocks that it has read are all without remittances, although it never looked at the later ones.

**Fix.** The conclusion is that of [B841](b841-too-old-for-what-exists.md). Any other error prevails over `too_old`, and a row is marked only after a query for its own block.

**Cost.** One member that stays down stops a feed at a remittance that is really gone, as it does at a pruned block. Each block with pruned remittances costs a further query to every member.

**Test.** `a_remittance_is_not_marked_as_pruned_while_a_member_is_absent`, `a_pruned_remittance_does_not_mark_that_of_a_later_block` and `the_pruned_remittances_of_one_chunk_do_not_hide_the_error_of_another`.
