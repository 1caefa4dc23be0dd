# B29: Column names are normalised too far

- **Found by** a model that tested the connectors and had not written them.
- **Symptom:** `Amount (£)` was paid in euros, and ignoring `Account currency` also ignored `Currency`.
- **Cause:** Names lost every symbol and the word "account".
- **Fix:** Only spaces and listed punctuation are ignored, and "account" only beside `from`, `to` and `identifier`. `--ignore-column` prefers the exact spelling. Content hashes keep the old form, because results store them.
- **Cost:** A header such as `Amount (€)` must be renamed.
- **Test:** `reader::ignoring_a_column_ignores_no_other_with_a_similar_name`.
