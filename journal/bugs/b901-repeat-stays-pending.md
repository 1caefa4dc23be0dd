# B901: A repeat stayed `PDNG` after a new tag key or directory

- **Found by** models that tested the gateway and the payment files, and had not written them.
- **Symptom:** After both changes, the gateway answered `content_not_comparable` for a settled payment. After either, the copy of a reserved payment did not wait for its result.
- **Cause:** The gateway compared the first entry only after `reference_conflict`, and that comparison knew no reservation.
- **Fix:** Both interfaces call `resolve_conflict` for every open result, and it waits for a reservation. A recall's [claim](b813-derived-reference-of-a-return.md) can be compared across tag keys.
- **Cost:** Such a copy delays its file, also in a dry run, until the payee answers.
- **Test:** `test_a_settled_transaction_stays_settled_under_a_new_tag_key`, `test_a_copy_of_an_open_payment_with_another_map_gets_its_result`, `test_a_delivered_recall_stays_delivered_under_a_new_tag_key`.
