# B2711: A return ignored a malformed date of its original

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** With a time in `OrgnlIntrBkSttlmDt`, a return by `TxId` debited another day's credit.
- **Cause:** A date that did not parse counted as absent.
- **Fix:** Beside a `TxId` alone it matches no payment, in every kind of message. A rejection would have needed a record, since 0.5.0 pays it.
- **Cost:** Such a message is `PDNG` until it has a valid date or the position.
- **Test:** `test_a_return_obeys_the_original_group_of_its_message_and_a_malformed_date`, which fails without the fix.
