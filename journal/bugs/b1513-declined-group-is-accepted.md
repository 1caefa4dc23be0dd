# B1513: A pacs.002 accepted a credit whose group it rejected

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** Two payers had used one `MsgId`, and the groups differed in `OrgnlCreDtTm`.
- **Cause:** The last group of an id replaced the earlier ones.
- **Fix:** `OrgnlCreDtTm` selects among them. If two remain, a transaction without `TxSts` is `PDNG`.
- **Cost:** None.
- **Test:** `test_an_answer_takes_the_status_of_its_own_group`.
