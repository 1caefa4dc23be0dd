# B1505: The same camt.029 got `RJCT` and `ACTC`

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** It named the payer only in `Assgne`, whose BIC was later added to the directory.
- **Cause:** An unknown agent had the code of a missing element, which counts as a defect of the bytes.
- **Fix:** It has `RC01`, and so is `PDNG`.
- **Cost:** None.
- **Test:** `test_a_recall_answer_to_an_unknown_bank_is_not_rejected`.
