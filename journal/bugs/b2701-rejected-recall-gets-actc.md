# B2701: A rejected recall got `ACTC`

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** After a recorded `RJCT`, a copy with the position or under a new tag key got `ACTC`, and nothing was delivered.
- **Cause:** A conflict under the claimed reference counted as a delivery, but that record may be a rejection. No query reads the record of a recall.
- **Fix:** A rejection is preceded by a claim of its own. A conflict counts as a delivery only if a later request finds no such claim, and is otherwise `PDNG AM05`.
  A claim after each delivery would prove more, but costs every recall a request and a record.
- **Cost:** Two more requests and one record for a rejected recall, and one request for a repeat that conflicts.
- **Test:** `test_a_rejected_recall_is_not_confirmed_under_another_name_of_its_original`, which fails without the fix.
