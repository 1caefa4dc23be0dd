# B1033: A file of added rows paid a row that another list had paid

- **Found by** a model that tested these fixes and had not written them.
- **Symptom:** `wages` ran without its last row, which was then paid as `wages-rest` at the same path. The complete file offered that row in `FILE.added.csv`, which paid it again: 400 for 200. The other order paid twice too.
- **Cause:** The fix of B812 compared only the results of one path, and exempted offered files from every list of their date. The offer itself compared nothing. `FILE.unpaid.csv` had the same gap.
- **Fix:** A file and the files that it offered see each other's results. An offered file is exempt only from its original list and that list's other offers.
  Added rows are also compared before they are offered, because the file may be paid elsewhere. Results of 0.5.0 name no list, so only that comparison can tell the original's rows from others, by their references.
- **Cost:** Added or unpaid rows that repeat another list on purpose need `--repeat-list`, added ones both for the offer and for its run. A copy of an offered file at another path sees no results, which is known issue B812.
- **Test:** `an_added_row_that_another_list_has_paid_is_not_offered`, `an_offered_file_and_a_list_at_the_original_path_pay_a_row_once`, and the control `an_added_row_that_equals_a_declared_one_is_paid`.
