# B157: A transaction that got RJCT after an interrupted run was paid

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** A killed run left a transaction `unknown`, another payment took its UETR, and a rerun reported `RJCT AM05`. After the window, `--allow-old-file` paid it at the same path.
- **Cause:** The results kept the `unknown` record beside the rejection, and a rejection applied only to a row without a record.
- **Fix:** That of [B139](b139-inherited-rejection.md): a rejection applies to every row that the ledger does not show as paid.
- **Cost:** None.
- **Test:** `reference_window::a_conflict_outlasts_the_unknown_result_of_an_interrupted_run`.
