# K24: A receipt that retired keys forged verified as `settled`

**Found by.** The project's own review. A model that had not written the code reproduced it.

**Symptom.** One retired key and one faulty member signed a transfer that never ran. `verify-receipt` exited with 0, with only a note on standard error.

**Cause.** A signature does not show when it was made, so the forgery has exactly the bytes that a real receipt would have in another history. From the genesis and the changes alone, a verifier accepts both or neither. Forward-secure keys would protect only receipts in a new format, and only from keys that were stolen after their period.

**Fix.** A receipt without f + 1 current signers is `unknown` with `has_retired_signers`, until a block proof or, where none exists, f + 1 current members confirm its header. That holds for `verify-receipt`, `verify-positions`, `disclose-remittance`, Python's `verify_receipt` and `verify_closed_day`, and lookups by id. The commands ask the members if they have a key, and can save the proof for offline use.

Statements of retired keys still verify, and the ledger still accepts such a receipt as the original of a return. A verifier without the proof of the change has the same inputs as one from before it, for which those keys are valid.

**Cost.** Real receipts need the same confirmation once one of their f + 1 signers has replaced its keys. One whose block no member or archive has can never be confirmed.

**Test.** `a_receipt_that_a_retired_key_could_have_forged_needs_a_confirmation` and `test_python_needs_a_block_proof_for_a_receipt_of_retired_keys`.
`retired_keys_forge_no_statement_from_before_their_retirement`, `retired_keys_forge_no_original_from_before_their_change` and, for Rust's `Cluster::verify_receipt` alone,
`retired_keys_forge_no_receipt_from_before_their_retirement` are expected to fail.
