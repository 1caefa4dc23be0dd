# K10: A file without its results pays again (partly fixed)

**Closed in 0.5.0** by [dated references](../dated-references.md). The rest describes release 0.4.0 and its tests.

- **Found by** the project's own manual, as a known limit.
- **Symptom:** A newly written copy paid again after the window, or with a rewritten reference.
- **Cause:** The modification time was its only age.
- **Fix:** A message now also has the age of its `CreDtTm`, so a late second delivery stops. **For a CSV no fix is possible.** A new copy of last month's file and this month's equal file have the same bytes, times and ledger state, and one must be paid. A journal of 0.1.0 is told from a later equal list by their modification times, finished or not; if a copy equalises those, the inputs are again identical.
- **Re-examined:** A ledger that kept references for ever would stop the copy, and also next month's equal file, which the manual promises to pay. Searching the history for an equal payment, or a record of the file in the user's home directory, gives the same answer for both. Stopping at every equal earlier payment would need its blocks, which may be pruned, and would make each recurring file ask for an override that a copy then gets too. Only the file can carry the difference: a reference or a batch id that names its period.
- **Leading zeros:** `555` after `000555` is either an edit or another invoice, so the run now stops and asks, as it does with the results. Before it sends a row whose reference is a number, it looks up every other padding up to 36 digits, and compares the accounts and the amount of each settlement that it finds. Normalising numbers in the ledger was rejected: references are compared by bytes, and `007` and `7` may be two payments. Two such copies that run at the same time still both pay, and so does a reference that became a date or `1.2E+15`.
- **Cost:** A message that is older than the window needs `--allow-old-file`. An unpaid row with a numeric reference takes up to 35 more lookups: 50,000 rows with 8 digits took 10.0 to 11.7 s, against 3.7 to 4.7 s with a letter before them (three runs each, a debug build, four replicas on one busy machine).
- **Test:** `test_iso_20022.py`, `test_a_late_delivery_has_the_age_of_its_message`. `reruns::a_copy_without_results_stops_at_a_reference_with_other_leading_zeros`. `reruns::a_new_copy_without_results_pays_nothing_after_the_window` is expected to fail.
