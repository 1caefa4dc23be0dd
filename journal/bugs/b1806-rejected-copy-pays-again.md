# B1806: A redated copy that 0.5.0 had begun paid again

- **Found by** a model that tested the fix of [B1036](b1036-old-list-cannot-be-finished.md) and had not written it.
- **Symptom:** 0.5.0 paid a list. Its copy with the next date and `556` for `000556` was rejected there for a frozen account. Beside that copy's results, a rerun paid 200 for 100.
  The reproduction with the real 0.5.0 showed a second way: without any results, it sufficed that 0.5.0 had paid one other row of the copy. A rerun of the original did not look at a later copy at all.
- **Cause:** Evidence that 0.5.0 had begun a list was taken for evidence that it is no copy.
- **Fix:** If a declared list's id has another date, earlier or later, its unpaid rows are compared with the certified statement of their accounts. A debit of another date stops it if the accounts and the amount are equal,
  and the references differ by no more than a spreadsheet would change. Where a reference could have been any other, the remittances must be equal too, unless one is unreadable.
  A statement misses what the other list is about to pay. So the run then declares a claim for each row, and reads those of the other dates afterwards. The refusal is recorded, and outlasts the other date.
- **Cost:** Only such lists pay it: a statement of nine days, and two requests and records for each unpaid row. A valid list needs `--repeat-list` if that history is gone, or if a row looks like one of another date.
  Claims have no remittance, since a replica could test guesses of it. Two runs that claim equal rows at once may both stop.
- **Limits:** A run of 0.5.0 makes no claim, so its payments count only once they have settled. If the other date expires before the copy's first rerun, it is the case of [B812](b812-changed-list-id-or-date.md).
- **Test:** `a_rewritten_copy_that_0_5_0_began_pays_no_row_again`, `the_first_list_does_not_pay_a_row_that_0_5_0_paid_in_its_copy`, `two_unpaid_lists_that_run_at_once_pay_only_distinct_rows`, `a_list_whose_other_date_is_pruned_needs_the_option`.
  Each failed without the comparison or the claims. With the real 0.5.0, three copies are refused and three next lists are finished.
