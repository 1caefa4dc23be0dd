# B248: the home archive omitted a row that another archive listed but did not prove

**Found by** a model that restored a removed test case and had not written the client.

**Symptom.** Only the home replica and one other hold some pruned blocks. The home replica omits their rows. The other lists them, but refuses
`row_receipt`. `feed --all` printed none of the three rows, and exited with 0.

**Cause.** Since the fix for an invented row in [B20](b20-false-credits.md#an-invented-row-stops-the-read), `compare_pages` took a missing proof for a lie.
A correct replica also gives none if it runs 0.3.0, or is busy or unreachable after it has sent its page.

**Fix.** The home replica must now refute the row. The client sends `row_receipt` to both, and the first proof decides. For an entry that the key may not read, or an
index past the block's end, the answer is a `leaf_proof`: the certificate, the leaf hash and its path. Without a proof the page ends before the row, and the next call fails
with `DisputedRow`. The client remembers the row, since the other archive may be unreachable by then. A page with a row at height 0, which nobody could refute, is invalid.

| Rejected | Why |
|---|---|
| Fail at every unproven row | One invented row would stop the read for every key. |
| A leaf proof of any block for any key | The `summary_digest` of a block without batches hashes only the net positions, so a terminal could guess those of other banks. |

**Cost.** One more kind of answer. A key can get what a receipt discloses, the header and hashes of entries, of any block with a batch, and no longer only of blocks with its own entries.

**Open.** A row that a member invents in a block without batches stops the read with an error, unless the key is an admin key. So does any invented row if the home replica runs 0.3.0.

**Tests.** `the_home_archive_cannot_omit_a_row_that_another_archive_lists_without_a_receipt`, `neither_a_false_leaf_proof_nor_a_retry_skips_a_disputed_row`,
`a_page_with_a_row_at_height_0_causes_a_failover`, `only_an_admin_key_gets_the_header_of_a_block_without_batches`.
`an_invented_row_in_a_block_without_batches_does_not_stop_the_read` is expected to fail.

## A dispute that never ended

**Found by** a model that tested this fix and had not written it.

**Symptom.** After a peer had invented a row in a block without batches, `feed --follow` printed nothing even once that peer was correct again. A new process read all rows.

**Cause.** The client replayed the remembered row for a peer that now answered `too_old`, so neither proof could ever follow.

**Fix.** The client forgets the row if the home replica has withheld the leaf proof as `not_authorized`, and the peer later refuses the page of that block as `too_old`.
A correct peer does so only once it lacks the block, and no longer during an [outage of its archive](b267-archive-outage-is-too-old.md). The home replica then has the only copy, as in B20.
`a_dispute_without_a_leaf_proof_ends_only_if_the_peer_lacks_the_block` shows it.

**Still open.** The read stays stopped while the peer lists the row or is silent. Without a proof, the client cannot tell that from a lying home replica and a correct peer that is busy.
These designs were examined, and none was built:

| Design | Obstacle |
|---|---|
| Accept the home replica's word that the block has no batches | It restores the omission. |
| Add the cut's tips to the `summary_digest` of such a block | Blocks of rules version 3, and those that a view change emptied, would stay irrefutable. |
| f + 1 peers fetch the header, and attest that the block has no entry | It is sound, but needs a new exchange between replicas. |

## Closed

Disputes and leaf proofs are gone with [header commitments](../feed-proofs.md). Test: `one_of_three_archives_can_neither_falsify_nor_stop_a_read`.
