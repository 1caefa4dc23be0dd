# B1509: A camt.029 was delivered twice

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** It named a payment with a UETR by its `TxId`, and its repeat added the position. One with only a position got `AM05` when it was repeated after pruning.
- **Cause:** The claim hashed the ledger's reference if the original was found, and else the stated name.
- **Fix:** A copy that finds its original also reads and writes the claim that it would have without it.
- **Cost:** Two more ordered requests and one record for such a recall. A copy with only that `TxId` gets `PDNG AM05` after one with the position.
- **Test:** `test_a_recall_answer_is_delivered_once_whether_or_not_its_original_is_found`, and `test_a_pruned_payment_gives_no_status_that_its_record_does_not_show`.
