# B1628: A recall of yesterday's payment stayed `PDNG`

- **Found by** a model that tested these fixes and had not written them.
- **Symptom:** Today's payment with that `TxId`, to the same bank, was rejected.
- **Cause:** With a known payee the recall's date was ignored, and the latest payment had not settled.
- **Fix:** The date is compared if that payment has not settled.
- **Cost:** One more read for such a recall.
- **Test:** `test_a_rejected_payment_does_not_hold_back_the_recall_of_an_earlier_one`.
