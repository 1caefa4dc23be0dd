# B83: Three small contracts of the interfaces were broken

**Found by.** A model that tested the clients and had not written them.

**Symptom.** `verify-receipt` accepted an entry with an added `Amount`. A hedge of the largest request was `malformed`. HTTP 405 had no
body.

**Cause.** serde ignores unknown fields, the frame limit omitted a hedge's 9 bytes, and the router had no fallback for a method.

**Fix.** `parse_proof_json` reports an unknown field at any depth, for `verify-receipt`, `verify-positions` and Python. The limit and the
fallback are added.

**Cost.** The dependency `serde_ignored`.

**Test.** `test_a_receipt_with_an_added_field_is_invalid`, `hedge_of_the_largest_request_is_the_largest_message` and
`test_a_wrong_http_method_has_an_error_body`.
