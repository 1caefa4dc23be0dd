# B1032: A camt.029 got `ACTC`, and was never delivered

- **Found by** a model that tested these fixes and had not written them.
- **Symptom:** One message answered two banks' payments with one `TxId`, whose originals were not found. Both got `ACTC`, and one arrived.
- **Cause:** The claim that gives a reference to one bank was made only if the original's position was known. Both answers claimed one reference, and the loser took the conflict for its own copy.
- **Fix:** That claim is made for every answer without a position. If the loser has no position to derive another reference from, it gets `PDNG` with `AM05`.
- **Cost:** One more request and record for an answer whose original is not found. The loser needs a new `Assgnmt/Id`.
- **Test:** `test_a_recall_answer_without_its_original_is_confirmed_only_if_it_is_delivered`.
