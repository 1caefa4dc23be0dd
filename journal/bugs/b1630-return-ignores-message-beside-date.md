# B1630: A return debited a later credit, although its `OrgnlMsgId` differed

- **Found by** a model that tested these fixes and had not written them.
- **Symptom:** The first credit was pruned. The next day's instant payment had its `TxId` and its `IntrBkSttlmDt`.
- **Cause:** Any matching date replaced `OrgnlMsgId`.
- **Fix:** That of [B1623](b1623-enquiry-gets-rejection-of-next-day.md).
- **Cost:** None.
- **Test:** `test_a_date_tells_two_credits_apart`.
