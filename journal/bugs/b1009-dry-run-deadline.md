# B1009: A dry run ignored a deadline

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** It said `pay` and exited with 0 after `XpryDtTm`. The real run then rejected the transaction finally.
- **Cause:** `preview_results` used only the ledger's records.
- **Fix:** It compares the deadline of each unsent row with the machine's clock.
- **Test:** `test_a_dry_run_predicts_the_result_of_a_deadline`.
