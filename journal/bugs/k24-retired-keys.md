# K24: retired keys forge old receipts (open)

- **Found by** the project's own review.
- **Symptom.** f + 1 keys of one committee can sign a receipt that is dated before their retirement. They also count for a replica without the proof of the change.
- **Cause.** A signature does not show when it was made.
- **Why it is open.** Receipts that users have stored must keep verifying offline, from the genesis and the changes alone. A forged one has exactly the bytes
  that a real one would have in another history, and a change commits to its ancestors only through the whole chain of headers, which the verifier lacks. So it accepts both
  or neither. Forward-secure keys would protect only receipts in a new format, and only from keys that were stolen after their period. A verifier without
  the proof has the same inputs as one from before the change, for which those keys are valid.
- **Tests.** `retired_keys_forge_no_receipt_from_before_their_retirement` is expected to fail.
