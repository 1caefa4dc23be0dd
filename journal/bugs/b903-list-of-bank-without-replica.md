# B903: A bank without a replica could not pay a list

- **Found by** a model that tested the command line and the Python package, and had not written them, and one that tested upgrades.
- **Symptom:** After `require-encryption`, its list without references failed at once with a timeout.
- **Cause:** The lookup of plain references asks the bank's own replica.
- **Fix:** It is skipped. Such banks exist since 0.5.0, which declares each list, and the declaration shows the form of the references.
- **Test:** `test_a_bank_without_a_replica_pays_a_list_after_encryption_is_required`.
