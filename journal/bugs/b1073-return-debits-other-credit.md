# B1073: A return debited the account of another credit

- **Found by** a model that tested these fixes and had not written them.
- **Symptom:** `OrgnlTxId` named one credit, and the position a transfer without a reference, whose payee was debited.
- **Cause:** The fix of B1037 accepted any id for an absent reference.
- **Fix:** Such an id is a mismatch. It may be the hub's own, so the status is `PDNG` and no rejection is recorded.
- **Cost:** Part of B1037 is open again.
- **Test:** `test_a_return_debits_no_transfer_without_a_reference_for_another_credit`.
