# B1511: A camt.056 went to another bank than its `Assgne`

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** It recalled yesterday's payment, whose `TxId` had since gone to a third bank. That bank read the customer's details.
- **Cause:** Only `OrgnlTxRef/CdtrAgt` named the payee, and the latest payment gave the route.
- **Fix:** `Assgne` stands in for that agent, under the rules of [B1091](b1091-recall-names-another-payee.md).
- **Cost:** None.
- **Test:** `test_a_recall_of_an_earlier_payment_goes_to_its_receiver`.
