# B1622: A large pacs.004 without positions never completed

- **Found by** a model that tested these fixes and had not written them.
- **Symptom:** At a round trip of 100 ms, 919 of 1,500 returns were paid after four deliveries.
- **Cause:** The fix of B814 added a second search to each return, and all first searches preceded any second one. A repeat searched again for the returns that had settled, in the same order.
- **Fix:** A return first reads the record of its reference, in batches, so a settled one needs no search. At most 64 returns of a message search at a time, so they finish in order.
- **Cost:** One batched query for each return.
- **Test:** `test_a_settled_return_needs_no_search_for_its_credit`.
