# B1506: A return debited the account of a transfer with a UUID

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** `OrgnlTxId` named one credit, and the position a terminal's transfer whose reference was a UUID.
- **Cause:** Beside a reference of 36 characters the id was left to the remittance, which accepted any id if it was no message.
- **Fix:** Such a transfer has no `TxId`, like one without a reference, and follows the rule of [B1037](b1037-own-transaction-id-rejects-return.md).
- **Cost:** As there.
- **Test:** `test_a_return_debits_no_transfer_with_a_uuid_for_another_credit`.
