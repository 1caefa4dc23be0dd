# B1031: A settled return without `RtrId` later got `RJCT`

- **Found by** a model that tested these fixes and had not written them.
- **Symptom:** After the payer's BIC left the directory, the same bytes got `RC01` or `AM05`.
- **Cause:** The return had settled under a claimed reference, and the rejection read only its own. Without the payer's bank, the gateway cannot derive the claim.
- **Fix:** That of B1030: no rejection is recorded, and a conflict under the own reference is not final.
  That left the repeat `PDNG` while the BIC was missing or had moved. So the gateway now finds the credit without the directory, by its position or among all banks' credits of that name, and follows the claim. The claim covers the agents as they are written, so it proves a copy.
  The second of two equal returns in such a message got the first one's `ACSC`, and now keeps its `AM05`.
- **Cost:** One search for each bank if a return without `RtrId` and without a position is not found.
- **Test:** `test_a_return_that_settled_under_another_name_is_not_rejected`.
