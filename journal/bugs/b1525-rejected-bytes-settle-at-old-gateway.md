# B1525: Bytes that got `RJCT` settled at a gateway of 0.5.0

- **Found by** two models that tested the clients and the upgrade, and had not written them.
- **Symptom:** A payment with a second, empty `PmtId`, or a return with a position and two `OrgnlTxId`, got `RJCT FF01`. The bank's gateway of 0.5.0 then paid the same bytes.
- **Cause:** The fixes of B814 and B860 refuse elements that 0.5.0 ignores, and the rejection of a malformed transaction had no record.
- **Fix:** The ledger records the rejection of any repeated element, and of a child in place of a text.
- **Cost:** The correction of such a transaction needs a new UETR or `RtrId`. Such a return without `RtrId` is `PDNG`.
- **Test:** `test_the_rejection_of_an_ambiguous_transaction_binds_a_gateway_that_accepts_it`.
