# K24: A receipt that retired keys forged verified as `settled`

**Found by.** The project's own review. A model that had not written the code reproduced it.

**Symptom.** One retired key and one faulty member signed a transfer that never ran. `verify-receipt` exited with 0, with only a note on standard error.

**Cause.** A signature does not show when it was made, so the forgery has exactly the bytes that a real receipt would have in another history. From the genesis and the changes alone, a verifier accepts both or neither. Forward-secure keys would protect only receipts in a new format, and only from keys that were stolen after their period.

**Fix.** A receipt without f + 1 current signers is `unknown` with `has_retired_signers`, until a block proof or, where none exists, f + 1 current members confirm its header. That holds for `verify-receipt`, `verify-positions`, `disclose-remittance`, Python's `verify_receipt` and `verify_closed_day`, and lookups by id. The commands ask the members if they have a key, and can save the proof for offline use.

The client confirms each receipt that it returns: those of lookups, of reads by position, of a closed day and of a submitted request. Only a page's receipts are instead compared with its verified rows.
Rust's `Cluster::verify_receipt` fails for retired signers. `wulan return --original-receipt` confirms its file.

A statement is treated like a receipt. `verify-statement` confirms it by new signatures or by a replay, and Python's `verify_statement` and Rust's `Statement::verify_proof` fail. That includes the statement of `--after`, and the proof of its currency, which an export now renews.

**Fixable, and not fixed.** The ledger still accepts such a receipt as the original of a return. It keeps no old header, and a return has no block proof, so the forged and the real original give it equal inputs.
This entry first called that impossible. A model that checked it found that a new rules version could carry the proof outside the row, which terminals of 0.5.0 must still decode. That needs a new request format, and has no proof below a gap or before rules version 5.
Only a key that may debit the credited account can submit that return, and it pays from that account, as it could by a transfer.
The receiving bank gets money, with a link to a payment that it never made.

**Attempt.** Another model made the ledger reject an original unless its signers still have their keys. The forged return was then rejected.
So was the return of the real credit in `a_receipt_that_a_retired_key_could_have_forged_needs_a_confirmation`, on real processes. One routine key change would end the return window of every credit that the member has signed, so the rule was not kept.
A block proof or fresh signatures in the request would tell the two apart, but members can make neither once no one has the block, and a stored receipt must still work then.
A check at admission stops nothing, since the forger has a faulty member's lane. A forged credit is dated before the change, so it can be returned only for one standard lifetime after that.

**What cannot be fixed.** A verifier without the proof of the change has the same inputs as one from before it, for which those keys are valid.

**Cost.** Real receipts and statements need the same confirmation once one of their f + 1 signers has replaced its keys. That is one more query for each block that a call reads.
One whose blocks too few members have [can never be confirmed](b1086-one-archive-below-gap.md), and needs `--allow-retired-keys`.

**Test.** `a_receipt_that_a_retired_key_could_have_forged_needs_a_confirmation`, `a_statement_that_a_retired_key_could_have_forged_needs_a_confirmation`, `test_python_needs_a_block_proof_for_a_receipt_of_retired_keys`,
`no_read_by_position_returns_a_forged_receipt`, `a_stored_request_gets_no_unconfirmed_receipt`, `a_closed_day_of_retired_keys_needs_a_confirmation`, `test_python_refuses_a_statement_of_retired_keys`, and the three `retired_keys_forge_no_…` tests of the client.
All ten fail if every valid signature counts as current.
`retired_keys_forge_no_original_from_before_their_change` is expected to fail.
