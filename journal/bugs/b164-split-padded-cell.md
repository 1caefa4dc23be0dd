# B164: A batch of 0.2.0 with a delimiter in a padded, quoted cell paid again

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** Release 0.2.0 had paid a row with `, "a,b",`. Without its results, a rerun paid it again.
- **Cause:** That release split the cell at the comma, and accepted the surplus empty cell. The fix of B88 applied today's checks to the old reading, and dropped all of it if one row failed them.
- **Fix:** The old reading keeps every row that 0.2.0 could have paid. If one has settled, the run uses that reading, or stops if its accounts and amounts are not those of today's on every line.
- **Since 0.5.0:** Such a cell is refused, as [B88](b88-padded-quotes.md) explains.
- **Test:** `padded_quotes::a_row_that_version_2_split_inside_its_quotation_marks_is_not_paid_again`.
