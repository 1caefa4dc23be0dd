# B1086: Below a gap, one archive does not suffice for a return or a lookup

**Found by.** A model that tested these fixes and had not written them.

**Symptom.** After three key changes, only one archive has a payment below a gap in the history. A pacs.004 with its position gets `PDNG NOOR` instead of `ACSC`. `lookup ID` and `accept` exit with 4, "history does not cover the request", although the receipt has arrived. `wulan return` works. With four archives, without a gap, or under 0.5.0, all succeed.

**Cause.** Since [K24](k24-retired-keys.md) and B1040, a receipt of retired keys needs a confirmation. No block proof crosses a gap, so f + 1 members must have the block. B1080 adds the entries that enquiries and payment files read.

**Fix.** Partly.

- A member now vouches for a block by its answer or by a signature with a key that it still has, and f + 1 of either kind confirm it. With four members and one key change, one archive thus suffices unless it belongs to the remaining signer.
- A receipt that nobody can confirm is `UnconfirmedReceipt`, with exit code 5 and its cause, instead of the refusal `too_old`. A wait for a resolution ends with it at once.
- Enquiries, recalls and payment files treat such an entry as pruned, and so report the ledger's record instead of `PDNG`.

**What cannot be fixed.** If at most f members vouch for the block, they may all be faulty and hold the retired keys. They can then present a credit that never settled with exactly the same evidence, and its return would pay them.
The ledger's record does not help: only the payer's bank may read it, and it does not name a request id. So the lookup by id, `accept` and the gateway's return stay open, where 0.5.0 accepted real and forged receipts alike.
`wulan return` now stops too, since it would pay a forger. With `--allow-retired-keys` it returns a credit that the bank knows to be real.

**Fixable, and not fixed.** A later block of the same archive with a current signer, or a peak above the gap, can prove the block, as in [B153](b153-history-below-gap.md). No query serves those to a terminal. Other archives use that evidence to copy the block, after which it is confirmed.

**Cost.** None.

**Test.** `a_current_signer_and_another_members_archive_confirm_a_block` and `a_receipt_that_one_archive_has_is_unconfirmed_and_not_refused`.
`one_archive_confirms_a_block_whose_signers_have_all_replaced_their_keys` is expected to fail.
