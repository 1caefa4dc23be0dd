# B1086: Below a gap, one archive does not suffice for a return or a lookup

**Found by.** A model that tested these fixes and had not written them.

**Symptom.** After three key changes, only one archive has a payment below a gap in the history. A pacs.004 with its position gets `PDNG NOOR` instead of `ACSC`. `lookup ID` and `accept` exit with 4, "history does not cover the request", although the receipt has arrived. `wulan return` works. With four archives, without a gap, or under 0.5.0, all succeed.

**Cause.** Since [K24](k24-retired-keys.md) and B1040, a receipt of retired keys needs a confirmation. If a gap prevents the block proof, f + 1 members must have the block. B1080 adds the entries that enquiries and payment files read.

**Fix.** Partly.

- A member now vouches for a block by its answer or by a signature with a key that it still has, and f + 1 of either kind confirm it. With four members and one key change, one archive thus suffices unless it belongs to the remaining signer.
- A receipt that nobody can confirm is `UnconfirmedReceipt`, with exit code 5 and its cause, instead of the refusal `too_old`. A wait for a resolution ends with it at once.
- Enquiries, recalls and payment files treat such an entry as pruned, and so report the ledger's record instead of `PDNG`.

**What cannot be fixed.** If at most f members vouch for the block, they may all be faulty and hold the retired keys. They can then present a credit that never settled with exactly the same evidence, and its return would pay them.
The ledger's record does not help: only the payer's bank may read it, and it does not name a request id. So the lookup by id, `accept` and the gateway's return stay open, where 0.5.0 accepted real and forged receipts alike.
`wulan return` now stops too, since it would pay a forger. With `--allow-retired-keys` it returns a credit that the bank knows to be real.

**A proof from below the gap.** A model that had not written the fix checked this entry's claim that no proof crosses a gap, and found it false. A path reads only the last block under each right sibling, so it fails only if the gap holds one of those.
A peak above the gap proves no further block. If the path fails, the replica now finds the last block below the gap by bisection, and proves from that one if retired keys cannot have forged it.
So one archive suffices whenever the keys changed before the gap. The answer has the same format, and terminals of 0.5.0 verify any such anchor.

**Fixable, and not fixed.** If keys also changed after the gap, the members that vouch for different descendants can still add up to f + 1, as in [B153](b153-history-below-gap.md). A terminal would need every header in between.
Other archives use that evidence to copy the block, after which it is confirmed.

**Cost.** A proof that a gap prevents costs the replica up to twice the logarithm of the height in further reads, for each gap that it meets.

**Test.** `a_current_signer_and_another_members_archive_confirm_a_block` and `a_receipt_that_one_archive_has_is_unconfirmed_and_not_refused`.
`a_block_is_proved_across_a_gap_or_from_an_unforgeable_block_below_it` fails without the anchor below the gap.
`one_archive_confirms_a_block_whose_signers_have_all_replaced_their_keys` is expected to fail.
