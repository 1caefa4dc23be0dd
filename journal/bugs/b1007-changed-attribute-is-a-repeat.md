# B1007: A transaction with a changed attribute is a repeat

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** A second delivery of a UETR, with another attribute value in `SplmtryData`, gets `ACSC` instead of `RJCT` with `AM05`. It is paid once, and the payee has the first value.
- **Cause:** `compute_content_tag` hashes no attribute but `Ccy`, although the gateway passes the others on.
- **Fix:** Not tried, since it needs a new content rule. Under the present one, a changed hash would make the repeat of a stored payment a conflict.
- **Test:** `test_a_changed_attribute_is_a_conflict` is expected to fail.
