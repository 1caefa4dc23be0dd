# B1508: An enquiry about a return got the `ACSC` of a credit with its `RtrId`

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** Both banks numbered their ids from one range, and the enquiry had no `OrgnlMsgNmId`.
- **Cause:** Once a credit was found by its `TxId`, no return was looked up.
- **Fix:** Both are looked up, and two results give `PDNG`.
- **Cost:** One more query for an enquiry about a credit by `TxId`. While the ledger has no such return, an enquiry without `OrgnlMsgNmId` is about the credit.
- **Test:** `test_an_enquiry_about_a_return_gets_no_credit_with_the_id_of_that_return`.
