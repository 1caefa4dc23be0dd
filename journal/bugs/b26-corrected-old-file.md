# B26: A corrected file of 0.1.0 pays its unknown rows twice

- **Found by** a model that tested the connectors and had not written them.
- **Symptom:** The user deleted the rows that the results listed as settled, and passed `--new-list`. The payee got 2,700 of 1,500.
- **Cause:** The declaration also dropped settlements that the user had never been shown.
- **Fix:** The run stops and names every row that equals such a settlement. Marking it `settled` is wrong for next month's list, and `batch_conflict` would call a paid row `rejected`.
- **Cost:** A further equal payment needs another file name.
- **Test:** `earlier_releases::a_new_list_does_not_repeat_a_payment_that_version_1_results_list_as_unknown`.
