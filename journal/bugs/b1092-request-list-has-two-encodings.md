# B1092: A list of requests had several encodings

- **Found by** the property test of the decoders, once in CI.
- **Symptom:** A decoded `Forward` was encoded to other bytes than its input. Release 0.5.0 has the bug too.
- **Cause:** The decoder accepted any base timestamp, and the encoder writes that of the first request.
- **Fix:** The decoder rejects every other one.
- **Test:** `request_list_has_one_valid_timestamp`.
