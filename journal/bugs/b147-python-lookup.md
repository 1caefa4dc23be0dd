# B147: Python's `look_up` hid a token's failure, and reported a false repeat

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** With the token removed, the result was `unknown` without a code. For an id in capitals, `is_repeat` was true for the request's own settlement.
- **Cause:** Every error but a refusal became `unknown`, and `is_repeat` compared the caller's text of the id with the canonical one.
- **Fix:** Only a timeout or a lost connection is `unknown`. The result carries the canonical id.
- **Tests:** `test_a_lookup_raises_the_failure_of_its_token`, `test_a_lookup_by_another_spelling_of_the_id_is_no_repeat`.
