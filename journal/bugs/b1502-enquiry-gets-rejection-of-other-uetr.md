# B1502: An enquiry with a UETR got the `RJCT` of a transaction without it

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** A rejected `TxId` was corrected under a UETR. An enquiry with both ids got `RJCT`, and the correction then settled.
- **Cause:** The record of an invalid transaction has the same form for a transfer and a return, and the enquiry fell back to it as a return.
- **Fix:** Without `OrgnlMsgNmId`, such a record counts as a return only if a credit has the stated UETR.
- **Cost:** That search takes 5 s. An enquiry about an invalid return without a UETR needs `OrgnlMsgNmId`.
- **Test:** `test_an_enquiry_gets_no_rejection_of_a_transaction_without_its_uetr`.
