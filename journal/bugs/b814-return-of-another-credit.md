# B814: A return took another credit than the one that it named

- **Found by** models that tested the gateway, the payment files and the open leads, and had not written them.
- **Symptom:** A return with one credit's `OrgnlTxId` and another's position settled, and reached the payer as a verified message. After a reuse of a `TxId`, a return of the first credit took the second.
- **Cause:** The function from which references derive drops `OrgnlTxId` beside a position, and it also served to select and to check the original. No message compared the ids that only the remittance has.
- **Fix:** That function is frozen. `Original` holds all that a transaction states, and compares it for returns, enquiries, answers, recalls and the receiver's check of a document. It fetches the remittance if an id needs that. A reservation's position leads to its result.
  [B831](b831-one-replica-selects-a-credit.md) covers the lying replica.
- **Cost:** One more read for a transaction with such an id. A hub that quotes a wrong `OrgnlEndToEndId` is now refused.
  If two credits share a reference and no stated value tells them apart, the gateway still takes the latest: no query finds the earlier one.
- **Test:** `test_an_id_that_contradicts_the_original_stops_a_return`, `test_a_return_follows_a_reservation_to_its_settlement`.
  `test_a_return_that_matches_two_credits_does_not_take_the_later_one` shows the remainder, and is expected to fail.
