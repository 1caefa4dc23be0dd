# B1036: A list that 0.5.0 had run could not be run again

- **Found by** a model that tested these fixes and had not written them.
- **Symptom:** Under 0.5.0 one id ran on two days, and every row of the second list was rejected. Its rerun after the upgrade was refused for the reused id.
  The refusal of an edit also told the operator to correct `FILE.unpaid.csv`, which the run had just moved to a numbered name.
- **Cause:** Only a record in the ledger showed that 0.5.0 had begun a list, and the rejection of an own reference leaves none. The fix of B838 moves the unpaid rows before the input is read.
- **First fix, now removed:** Results of 0.5.0 with all the list's references counted as evidence. That paid twice ([B1806](b1806-rejected-copy-pays-again.md)), and left a list without its results refused.
- **Fix:** A first run records a start marker before its declaration. So a declaration without one is of 0.5.0, and not the later of two concurrent copies. Such a list is finished once the checks of B1806 pass.
  The refusal of an edit names the path that the list's unpaid rows have.
- **Wrong argument:** We had held that no fix is safe, since a next list and a rewritten copy leave the same records. But they differ in the bank's debits.
- **Cost:** One more request and record in every first run.
- **Test:** `a_list_whose_rows_0_5_0_saw_rejected_is_finished_without_its_results`, which was an expected failure, `a_concurrent_copy_that_was_killed_before_its_refusal_stays_refused`, and `a_refused_edit_names_the_path_of_its_unpaid_rows`.
