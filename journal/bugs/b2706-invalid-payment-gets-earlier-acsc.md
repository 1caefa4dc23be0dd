# B2706: An invalid payment got the `ACSC` of the previous day's

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** A daily instant payment had the same `TxId` and content, and on the second day a malformed deadline.
- **Cause:** An invalid transaction took the history's latest entry with its content tag, which covers no date.
- **Fix:** A transfer with another date counts only if f + 1 replicas state that the reference is used for the transaction's date, as they would for a valid copy. A UETR and a return still count with any date.
- **Cost:** One more query for such a transaction.
- **Test:** `test_an_invalid_payment_does_not_get_the_status_of_an_earlier_use_of_its_id`, which fails without the fix.
