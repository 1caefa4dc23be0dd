# K14: the audit was said to skip the signatures in shard forms

- **Found by:** The project's own notes.
- **Symptom:** None. The note is outdated.
- **Cause:** The audit has verified the terminals' signatures in shard forms since before release 0.3.0.
- **Fix:** None is needed.
- **Tests:** `forged_signature_is_found_in_a_full_form_a_shard_form_and_an_added_request`, which that release already had.
