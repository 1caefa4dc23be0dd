# B1031: A settled return without `RtrId` later got `RJCT`

- **Found by** a model that tested these fixes and had not written them.
- **Symptom:** After the payer's BIC left the directory, the same bytes got `RC01` or `AM05`.
- **Cause:** The return had settled under a claimed reference, and the rejection read only its own. Without the payer's bank, the gateway cannot derive the claim.
- **Fix:** That of B1030: no rejection is recorded, and a conflict under the own reference is not final.
- **Cost:** While the BIC is missing, such a repeat gets `PDNG`, not `ACSC`.
- **Test:** `test_a_return_that_settled_under_another_name_is_not_rejected`.
