# B1510: A return of yesterday's credit took today's

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** The payer had used an instant `TxId` again, as it may. The return stated the first credit's date and `OrgnlMsgId`, and debited the second one's account.
- **Cause:** `Original` compared neither value.
- **Fix:** If only a `TxId` selects the payment, its date must match, or else its `OrgnlMsgId`. That holds for returns, enquiries, answers and recalls, and a search goes on to [earlier credits](b814-return-of-another-credit.md#two-credits-with-one-name).
  Beside a UETR or a position neither is compared: a repeat may have another date and another message, and is the same payment. For that reason the payment's own date also prevails over the message's id.
- **Cost:** A hub that names a payment only by its `TxId` must quote these values as it received them, or omit them. The gateway parses the message of each reservation without a UETR once more.
- **Test:** `test_a_date_tells_two_credits_apart`.
