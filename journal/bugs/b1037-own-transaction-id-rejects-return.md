# B1037: A return was rejected for an `OrgnlTxId` that its credit lacked

- **Found by** a model that tested these fixes and had not written them.
- **Symptom:** A return with the right UETR and position got `RJCT` with `NOOR`. Release 0.5.0 paid it.
- **Cause:** The fix of B814 took an absent `TxId` for a different one.
- **Fix:** A hub's own `OrgnlTxId` is accepted beside the UETR of a payment without a `TxId`. An enquiry that could be about a return stays strict (B839).
  For a terminal's transfer without such an id, accepting any id caused [B1073](b1073-return-debits-other-credit.md), and refusing it left the return `PDNG` for ever. Now it is paid if the stated original amount confirms the position, and no credit of that bank has the id. Otherwise it gets a recorded `RJCT` that names both corrections.
- **Cost:** Such a return takes 5 s, and the payer's bank gets a substitute. No search finds a `TxId` beside a UETR, so only the amount guards against a wrong position there.
- **Test:** `test_a_return_may_state_its_own_transaction_id_for_a_credit_without_one`, `test_a_return_may_state_its_own_id_for_a_transfer_without_a_reference`.
