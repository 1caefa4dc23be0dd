# B1521: A camt.029 with another `Sts` got `ACTC`, and was dropped

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** A payee answered `PDCR` and later `RJCR` under one `Assgnmt/Id`.
- **Cause:** The content tag covers only the transaction, and is frozen.
- **Fix:** The claim's content also covers `Sts`, the cases and the group, and a conflict with it gives `PDNG AM05`.
- **Cost:** A message that 0.5.0 has delivered has no claim, so its changed copy still gets `ACTC`.
- **Test:** `test_a_recall_answer_with_another_status_is_no_repeat`.
