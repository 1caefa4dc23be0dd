# B1071: The files of added and of unpaid rows both paid one corrected row

- **Found by** a model that tested these fixes and had not written them.
- **Symptom:** A rejected row was corrected and paid in `FILE.unpaid.csv`, and also appended to the list. `FILE.added.csv` paid it again: 400 for 200. The other order paid twice too.
- **Cause:** The fix of B1033 exempted all offers of one list from each other. But an added row and a successor have unrelated references, so the ledger pays both.
- **Fix:** An offer is exempt only from the lists that its rows were selected from or added to, and from those rows of other offers whose generated references follow from the same rows.
- **Cost:** An added row that equals a row of the unpaid file on purpose needs `--repeat-list`. A copy of an offered file at another path sees no results, which is known issue B812.
- **Test:** `a_corrected_row_that_is_also_added_is_paid_once`.
