# B1037: A return was rejected for an `OrgnlTxId` that its credit lacked

- **Found by** a model that tested these fixes and had not written them.
- **Symptom:** A return with the right UETR and position got `RJCT` with `NOOR`. Release 0.5.0 paid it.
- **Cause:** The fix of B814 took an absent `TxId` for a different one.
- **Fix:** A hub's own `OrgnlTxId` is accepted beside the UETR of a payment without a `TxId`, and for a payment without a reference. An enquiry that could be about a return stays strict (B839).
- **Cost:** The payer's bank gets a substitute for such a return of a payment without a reference.
- **Partly undone** by the fix of B1073: such a return of a payment without a reference stays `PDNG`. `test_a_return_may_state_its_own_id_for_a_transfer_without_a_reference` is expected to fail.
- **Test:** `test_a_return_may_state_its_own_transaction_id_for_a_credit_without_one`.
