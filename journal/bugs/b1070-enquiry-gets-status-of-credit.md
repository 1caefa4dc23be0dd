# B1070: An enquiry about a rejected or unsent payment got the `ACSC` of a credit

- **Found by** a model that tested these fixes and had not written them.
- **Symptom:** A pacs.028 with a credit's position got its `ACSC`, although it had a return's `RtrId` or other agents.
- **Cause:** The fixes of B1035 and B1037 let a position override the agents and an unmatched `OrgnlTxId`.
- **Fix:** The agents must match again. Without `OrgnlMsgNmId`, so must `OrgnlTxId`, also if the payment has no message.
- **Cost:** Part of B1035 is open again. An enquiry with a hub's own `OrgnlTxId` needs `OrgnlMsgNmId`.
- **Test:** `test_an_enquiry_gets_no_status_of_the_credit_whose_position_it_repeats`.
