# B151: copies that were never made counted as complete

**Found.** By a model that tested the operator's procedures and had not written them. One of two members with archives ran without it for a while, and the other
two pruned. When the archive was back, the margin was 1 with no backlog, and one replaced disk lost remittances.

**Cause.** A member copies only what f + 1 members retain, but recorded its progress as one upper height. It passed over the blocks that it retained alone, and never returned to them.

**Fix.** The lower height is recorded too, in the manifest. When more members claim to store older blocks, it falls, and the skipped heights are queued. A member that has not been
heard, or has yet to fetch those blocks, does not lower it. Otherwise each restart or replaced disk would make a single archive scan its whole history.

**Cost.** A liar can make the f longest retentions scan their history again, at the background rate.

**Test.** `test_skipped_copies_are_made_once_a_second_member_retains_them`.
