# B1036: A list that 0.5.0 had run could not be run again

- **Found by** a model that tested these fixes and had not written them.
- **Symptom:** Under 0.5.0 one id ran on two days, and every row of the second list was rejected. Its rerun after the upgrade was refused for the reused id.
  The refusal of an edit also told the operator to correct `FILE.unpaid.csv`, which the run had just moved to a numbered name.
- **Cause:** Only a record in the ledger showed that 0.5.0 had begun a list, and the rejection of an own reference leaves none. The fix of B838 moves the unpaid rows before the input is read.
- **Fix:** Results of 0.5.0 that have all the list's references show it too. They decide nothing about a row, which the ledger protects under those references. The refusal of an edit names the path that the list's unpaid rows have.
- **Still open:** Without those results the list stays refused. In the ledger it looks like the later of two concurrent copies, which must not pay.
- **Why no fix is safe:** A marker in every first run would show that 0.5.0 declared the list. But 0.5.0 also declared redated copies whose references a spreadsheet had rewritten, and such a copy pays twice if it is finished.
  With all rows rejected, both leave the same state: two declarations of one id with different hashes, and no record of a row. Nothing of the list is paid, so its rows can run under a new id.
- **Cost:** None for other lists.
- **Test:** `a_list_whose_rows_0_5_0_saw_rejected_is_finished_beside_its_results`, `a_refused_edit_names_the_path_of_its_unpaid_rows`. `a_list_whose_rows_0_5_0_saw_rejected_is_finished_without_its_results` is expected to fail.

## B1806 (open): the same copy pays again beside its results

A model that tested this fix, and had not written it, showed that the argument above is incomplete. A list was paid under 0.5.0, and its redated copy with rewritten references was rejected there for a frozen account.
Beside that copy's results, 0.6.0 takes it for a half-paid list, and pays it again. No fix was tried, and it has no test.
