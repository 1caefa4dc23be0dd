# B144: A renewed request undid a later revocation

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** An enrolment was signed, the key was revoked or made read-only 4 s later, and the enrolment went to Python's `submit_requests`. It prevailed, and the key paid.
- **Cause:** `renew_unsent_request` signed every operation again, but the creation time orders administrative changes.
- **Fix:** It renews no bank action and no consortium request. Nor does it renew a referenced transfer whose new expiry is a window of the genesis after its first signature: that could pay a settled reference again. The only other code that signs again is the payer of files, which has its own deadlines.
- **Narrowed later:** The opening of an account is renewed again. No creation time orders it, and nothing reverses it. The other changes would need a second timestamp in the request, which was not tried.
- **Limit:** The client does not know of a window that a quorum has shortened.
- **Cost:** Such a request that waits for 30 s is `unknown` with the code `expired`.
- **Tests:** `test_an_older_enrolment_is_not_renewed_past_a_later_restriction`, `a_request_is_renewed_only_if_a_later_creation_time_keeps_its_meaning`. `a_waiting_administrative_request_is_renewed` shows the cost, and is expected to fail.
