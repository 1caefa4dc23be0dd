# B1518: A camt.056 is delivered again after the standard lifetime (partly fixed)

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** The same bytes, repeated after 7 days, give a second event. It moves no money.
- **Cause:** The recall and its claim have undated records, and the gateway reads only records.
- **Fix:** If the original is older than the lifetime or is not found, the gateway looks the claim up in the history. One of equal content that follows the original gives `PDNG AM05`, since it does not prove the delivery.
  Dating the recall by `CreDtTm` was rejected: it would also stop the first delivery of any message with an old or constant one.
- **Cost:** Such a recall searches the whole retained history, for up to 10 s.
- **Still open:** It is delivered again if the claim is pruned, if 0.5.0 delivered it, or if the search fails. A lost recall is worse than a second event with the same `Assgnmt/Id`.
- **Test:** `test_a_recall_is_not_delivered_again_after_its_record_has_expired`, which fails without the fix. `test_a_recall_is_not_delivered_again_after_its_claim_is_pruned` is expected to fail.
