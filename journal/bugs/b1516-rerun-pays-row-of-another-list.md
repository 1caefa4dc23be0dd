# B1516: A rerun paid a row that another list had paid since its first run

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** A row was rejected in a list and in its unpaid file, and then paid as an added row. A rerun of the unpaid file paid it again: 400 for 200.
- **Cause:** Only a new list was compared with the results beside it, although a rerun sends its rejected rows again.
- **Fix:** A rerun compares the rows that it would send with those that other lists settled above its declaration's height, or may have paid with its date. Its own offers are exempt, and so are the results of 0.5.0, which may be its own.
- **Cost:** Of two lists with equal rows on purpose, the earlier one can need `--repeat-list` to finish.
- **Test:** `a_rerun_of_the_unpaid_file_sees_the_added_row_that_was_paid_since`, `a_rerun_needs_the_option_only_for_rows_that_were_paid_after_its_first_run`.
