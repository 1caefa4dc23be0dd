# B1518: A camt.056 is delivered again after the standard lifetime

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** The same bytes, repeated after 7 days, give a second event. It moves no money.
- **Cause:** The recall and its claim have undated records, and the gateway reads only records.
- **Fix:** Open. Dating the recall by `CreDtTm` would stop the repeat, but also the first delivery of any message with an old or constant `CreDtTm`, which has no effect today. A lost recall is worse than a second event with the same `Assgnmt/Id`.
  A partial fix is possible, and not tried: the claim is a rejected transfer, which the lookup of a reference finds in the retained history. It does not prove the delivery, so the answer would be `PDNG AM05`, and it helps neither after pruning nor for what 0.5.0 delivered.
- **Test:** `test_a_recall_is_not_delivered_again_after_its_record_has_expired` is expected to fail.
