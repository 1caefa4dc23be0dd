# B907: A distant deadline made a saved receipt invalid

- **Found by** a model that tested the readers and had not written them.
- **Symptom:** `deadline=datetime.max` was a JSON number above 2^53. `jq` rounded it, and the payee's receipt failed to verify.
- **Cause:** Nothing bounds the times that a payer chooses.
- **Fix:** Such a `deadline` or `accepted_at` is a decimal string, and both forms are read. Refusing it would reject valid messages that expire on 9999-12-31.
- **Cost:** Release 0.5.0 cannot read the JSON of such a receipt.
- **Test:** `a_time_that_a_json_parser_would_round_is_a_string`.
