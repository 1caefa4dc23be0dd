# B1073: A return debited the account of another credit

- **Found by** a model that tested these fixes and had not written them.
- **Symptom:** `OrgnlTxId` named one credit, and the position a transfer without a reference, whose payee was debited.
- **Cause:** The fix of B1037 accepted any id for an absent reference.
- **Fix:** Such an id is a mismatch, unless the amount and a search show it to be the hub's own ([B1037](b1037-own-transaction-id-rejects-return.md)).
- **Cost:** A return with its own id and without the original amount gets `RJCT`.
- **Test:** `test_a_return_debits_no_transfer_without_a_reference_for_another_credit`.
