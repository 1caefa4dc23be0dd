# B25: A conflict is paid later

- **Found by** a model that tried suspected wrong answers on the release binaries, and had not written the code.
- **Symptom:** An unchanged file paid its `reference_conflict` row once the other payment's reference had expired.
- **Cause:** Reading the results dropped every rejection.
- **Fix:** A conflict holds while the row is unchanged, unless the ledger shows the row as settled.
- **Cost:** None.
- **Test:** `reference_window::a_conflict_outlasts_the_window_of_the_other_payment`.
