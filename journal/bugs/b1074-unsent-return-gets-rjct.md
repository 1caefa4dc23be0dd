# B1074: An enquiry about an unsent return got the `RJCT` of a forwarded payment

- **Found by** a model that tested these fixes and had not written them.
- **Symptom:** A pacs.028 with an `RtrId` and its credit's UETR got `RJCT`, and the return then settled.
- **Cause:** A rejected payment had that UETR. The ledger keeps no message of it, so its `TxId` was not compared.
- **Fix:** If an enquiry could be about either, the gateway searches for a credit with that UETR, and answers `PDNG` if one exists.
- **Cost:** An enquiry about a rejected payment with both ids, and with neither agents nor `OrgnlMsgNmId`, takes 5 s and one search for each bank. The search misses a pruned credit.
- **Test:** `test_an_enquiry_about_an_unsent_return_gets_no_rejection_of_a_forwarded_payment`.
