# B178: a hold kept a member with a gap faulty

**Found.** By a model that tested pruning on real processes and had not written it. Its script was lost, so the case was rebuilt from its title.
Seven members had retentions of 2 MB, and one missed 40 MB and fetched at 300 KB/s. It was healthy after 12 s, but still
`missing_payloads` after 25 s if another member was down.

**Cause.** It counted as faulty until it had all blocks and payloads that it held for the absent member, which can be half of its spare space.
The pruner also measured a released bucket only once. Bytes that were filled in later counted against the retention, so it released retained blocks.

**Fix.** Health covers only the blocks that the replica would keep without holds. The pruner measures the released buckets again before each further release.

**Cost.** Three `stat` calls for each held bucket, whenever the released height is about to rise.

**Tests.** `test_member_need_not_fetch_what_it_holds_for_another_to_be_healthy`, `blocks_filled_below_a_hold_release_no_retained_block`.
