# B153: a key change hid unfetched history

**Found.** By a model that tested the operator's procedures and had not written them. The only archive had a gap. After a change of keys or addresses, a second
member added an archive, fetched nothing below the gap, and was healthy. Replacing the first member's disks at a margin of 1 then lost those payments.

**Cause.** Only its child could prove a block from before any change. So the fill skipped everything below a gap, and the shortfall counted it as stored by nobody.

**Fix.** Both special cases are gone, so such blocks are owed like any other. Without its child, a block is accepted if f + 1 of its signers still have the keys
that signed: one of them is correct, however many retired keys an attacker holds. Any other block counts as a stall, which doubles the step to the next one that is tried.

**Equal answers.** That still left out blocks that f + 1 peers store. The fill now downloads such a block from each source in turn, and accepts it once f + 1 have sent
the same header under their current keys. It then proves all blocks below it.

**Cost and limits.** Up to one download of that block from each source, and 10 s for each tried block if a needed source is silent. Blocks that at most f peers store, between the gap and the first accepted one,
cannot be told from a forgery. The margin then stays one lower, and the member downloads a logarithmic number of them again every few seconds, at the background rate.

**Tests.** In `health`: `blocks_below_a_gap_are_fetched_if_their_signers_have_kept_their_keys`, `blocks_below_a_gap_that_a_retired_key_signs_are_not_stored_and_count_as_one_fault`,
`blocks_below_a_gap_are_fetched_if_more_than_f_members_store_them` and `blocks_below_a_gap_need_equal_headers_from_more_than_f_members`.
On four real processes that had all lost one block and replaced three keys, a restored member lacked everything below it, at a margin of 0. Now it lacks only that block, at a margin of 1.

## Below two unprovable runs

**Found** by a model that tested the core and had not written it. A new archive never copied 256 blocks that two of four members stored.

**Cause.** Each of the two had claimed an unprovable run above them, so neither's claims bounded the doubled skip. It passed into the shared blocks in every cycle.

**Fix.** A skip ends at a run that f + 1 peers claim. That happens once until a block is stored or the cycle ends, so false claims cannot shorten every skip.

**Cost and limits.** One more tried block in each cycle. A member that lies, or claims a run and does not answer, can use up that try. The skip then is as before.

**Test.** `blocks_that_more_than_f_members_store_are_fetched_below_two_unprovable_runs`.

## With header commitments

A block proof from a current header looked like a complete fix. It is not: its path needs the last block under each right sibling, and one of those lies in the gap, which no peer
has. What survives a gap is the peaks in the block above it. The last block under a peak yields that peak from its own peaks and header, so it is proven without any message,
and proves all blocks below it. With blocks 20 to 24 lost, block 25 proves 1 to 15, but not 16 to 19. No skip passes such a height, so a faulty member cannot divert the search from it.

The blocks between that peak and the gap, and those of earlier releases, need f + 1 members that vouch for them.

## Signers and answers together

A member vouches for a header by a signature with a key that it still has, or by sending it. The fill first counted each kind alone, and now counts their union.
`blocks_below_a_gap_are_fetched_if_a_signer_and_another_source_vouch_for_them` failed before that.

## Every height is tried

Claims no longer steer the skips, which vary with the pass alone. But in a model of them, no pass ever tried 57 of a gap's 1,000 heights, so a short provable run of an earlier release could stay uncopied.
Each pass now also stops at one height, in rotation. `passes_without_a_source_try_every_height_with_few_stalls_each` checks that.

## Evidence that the fill ignored

This entry once called the rest impossible to fix. A model that had not written the fill found that the replica held more evidence than it used. The fill now also accepts a block by:

| Evidence | Test |
|---|---|
| A certified key change, whose header proves its own block and the parent | `a_key_change_proves_its_own_block_and_the_parent` |
| The agreed id of a segment, which is the digest of its last header | `a_segment_id_proves_the_last_block_of_its_segment` |
| The current signers in every source's verified certificate for the same header, not only in the latest | `a_signer_in_an_earlier_answer_counts_only_with_a_valid_signature_of_the_same_header` |

Once a peer has sent an unproven block, no skip passes the end of its segment or the next change (`no_skip_passes_an_agreed_header_above_an_unproven_block`).
These tests drive the fill alone. `blocks_below_a_gap_are_fetched_up_to_the_last_agreed_segment_id` checks the segment id in a simulated cluster.

## Sources that run in turns

A model that checked the known issues ran two sources in turns, and 16 to 99 blocks stayed uncopied. The fill now keeps the answers for its 256 highest unproven heights.
After an unproven block it tries the heights that it had skipped above it, and each later pass stops at the highest, so all sources vouch for the same one.
`answers_of_sources_that_run_in_turns_add_up` shows it.

## Descendants

A member that vouches for a block also vouches for its ancestors. The fill now follows the parent digests through its kept answers, and counts the union.
`members_that_vouch_for_a_descendant_also_vouch_for_its_ancestor` shows it.

A header also proves its parent if no source has its batches. The fill keeps the headers of up to 256 heights that it has tried alone, and follows them to an agreed digest or a stored block.
`agreed_header_without_its_batches_proves_its_parent` and `stored_child_proves_the_blocks_below_one_without_batches` show it.

## What remains

A block stays uncopied if all of this holds: keys have changed since it, its child is lost, no peak, segment id or key change proves it, and at most f members vouch for it.
It stays on its sources, the member reports the gap, and its fault margin is one lower. No forgery is accepted.

**No fix is possible.** If no agreed digest leads to the block, and at most f members vouch for it or for any descendant, those f may all be faulty and hold the retired keys.
They can present a forged block with exactly the same evidence, so no rule can accept the one and refuse the other.
