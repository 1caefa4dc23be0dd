# B824: A file with the line `currency,USD` was paid in EUR

- **Found by** a model that tested the command line and the Python package, and had not written them.
- **Symptom:** The list settled with exit code 0. As a column, the same value was refused.
- **Cause:** Only the titles `list` and `date` were read.
- **Fix:** A title `currency`, `currency code` or `ccy` is checked like the column.
- **Test:** `a_currency_above_the_header_must_match_the_ledger`.
