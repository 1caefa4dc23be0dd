# B815: An invoice that timed out got two successors

- **Found by** a model that tested the command line and the Python package, and had not written them.
- **Symptom:** Lists of two dates reported one `timed_out`. Both files of unpaid rows settled, under different references.
- **Cause:** A successor hashes the list's date, but a recorded rejection answers lists of every date.
- **Fix:** `list_unpaid_rows` reads the rejected entry, and offers a successor only if that has the list's date. Deriving it from the release's position was unsafe: a file that 0.5.0 has written, and that is not yet paid, would have another.
- **Cost:** One read for each such row. If the entry is pruned, the row is not offered.
- **Test:** `test_an_invoice_that_timed_out_has_one_successor_in_lists_of_two_dates`, `only_the_date_of_a_final_rejection_gets_its_successor`.
