# B144: A renewed request undid a later revocation

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** An enrolment was signed, the key was revoked or made read-only 4 s later, and the enrolment went to Python's `submit_requests`. It prevailed, and the key paid.
- **Cause:** `renew_unsent_request` signed every operation again, but the creation time orders administrative changes.
- **Fix:** It renews no bank action and no consortium request. Nor does it renew a referenced transfer whose new expiry is a window of the genesis after its first signature: that could pay a settled reference again. The only other code that signs again is the payer of files, which has its own deadlines.
- **Narrowed later:** The opening of an account is renewed again. No creation time orders it, and nothing reverses it.
- **Closed in 0.5.0:** A renewed bank action is the operation `renewed_bank`, which carries the time of its first signature, and that time orders it. A proposal with `created_at` always had such a time, so it is renewed too. A time in every bank action would have changed the format for all signers.
- **Limit:** The client does not know of a window that a quorum has shortened.
- **Tests:** `test_an_older_enrolment_is_not_renewed_past_a_later_restriction`, `a_request_is_renewed_only_if_a_later_creation_time_keeps_its_meaning`. `a_renewed_action_does_not_undo_a_later_one` has the ledger's rule.
