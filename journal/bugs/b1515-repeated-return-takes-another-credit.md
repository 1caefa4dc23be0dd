# B1515, B1528: A repeated return without `RtrId` was paid again, from a later credit

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** The same pacs.004 settled twice after the payer had reused the `TxId`: in a message with two banks' credits of one name, or after pruning if the new credit had another account.
- **Cause:** The claims of B813 derive from the credit's position and account. A repeat whose name found another credit took its own bank's claim for another bank's, and paid under the new position's reference.
- **Fix:** A return without a position first claims which credit its name selects, under a reference of its message id, the payer's bank and that name. A copy that finds another credit stays `PDNG`.
- **Cost:** One more request and record for such a return. One message cannot return two credits of one bank with the same name, unless it has `RtrId`s or positions.
- **Test:** `a_repeat_does_not_return_a_later_credit_with_the_same_name`.
