# B287: a rerun paid a return that had a final `RJCT`

**Found by** a model that tested clients and had not written them. No release has it.

**Symptom.** A pacs.004 got `return_window_ended`. Its credit was only in archives, and the payer used the UETR again.
A rerun of the unchanged file, with its results, reported `ACSC` and debited the amount.

**Cause.** `OrgnlUETR` now named the newer credit, so the row had another content hash.
The fix of [B281](b281-late-return-bars-its-id.md) kept `apply_other_contents` from applying the rejection to it.

**Fix.** That change is undone.

**Cost.** B281 is open again.

**Test.** `test_a_late_return_stays_rejected_after_its_uetr_is_reused`.
