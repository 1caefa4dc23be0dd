# B24: Paid rows are written as `not_sent`

- **Found by** a model that tested the connectors and had not written them.
- **Symptom:** An interrupted copy of a paid file listed about 18,400 of 20,000 rows as `not_sent`, and an edited one was paid again.
- **Cause:** A settled status without its receipt left the default result.
- **Fix:** f + 1 equal statuses prove the settlement, so the row is `settled` without a request id. A sent batch row needs the receipt to tell its list: it stays `unknown`, with the position, and is never sent again.
- **Cost:** Such a batch row stays `unknown` until a replica has the receipt.
- **Test:** `reference_window::a_row_that_the_table_lists_as_settled_needs_no_receipt_and_no_request`.
