# B900: Valid follow-ups were refused, or stayed `PDNG`

- **Found by** models that tested the gateway and its public interfaces, and had not written them.
- **Symptom:** `OrgnlTxId` beside a position gave `CH21`. An acceptance with only `GrpSts` was not applied. After 256 blocks with its reference, a credit was not found.
- **Cause:** Follow-ups read their original through the function that derives references, which drops that id. Only `TxSts` was read. The replica's search had a limit.
- **Fix:** They use [`Original`](b814-return-of-another-credit.md). A transaction without a status takes that of its group, with the reason. The replica's search now [continues in steps](b883-long-reads.md).
- **Cost:** None in the gateway.
- **Test:** `test_every_follow_up_takes_a_position_beside_its_transaction_id`, `test_the_status_of_the_group_answers_a_transaction_without_its_own`.
