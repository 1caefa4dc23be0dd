# B1002: One funding order created money twice

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** Python's `sign_funding` took the repeat of `T2-0001` with a byte order mark, which `wulan fund` refuses.
- **Cause:** It builds the operation from JSON, and decoding accepts every reference that the ledger may hold.
- **Fix:** It applies the check for typed references. The package's transfers, returns and recalls had it already.
- **Test:** `test_a_funding_order_refuses_a_reference_that_looks_like_another`.
