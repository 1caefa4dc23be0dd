# B2700: A return ignored the `OrgnlMsgId` of its message's group

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** A pacs.004 by `TxId` debited a credit of another message than its `OrgnlGrpInf` after `GrpHdr` named.
- **Cause:** Only the transaction's own group was read. Enquiries and answers already inherited it.
- **Fix:** Returns inherit it in the same way, in gateways and files.
- **Cost:** A hub that writes a wrong id there needs the date or the position.
- **Test:** `test_a_return_obeys_the_original_group_of_its_message_and_a_malformed_date`, which fails without the fix.
