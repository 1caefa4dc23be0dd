# B803: Parts of a confirmed message never reached the other bank

- **Found by** models that tested the gateway and its public interfaces, and had not written them.
- **Symptom:** A message's own `SplmtryData` was dropped, and so was a recall's reason in its original group. A recall from the command line arrived without its text.
- **Cause:** A document had a fixed list of records, and the readers skipped all others. No substitute existed for a recall.
- **Fix:** The `SplmtryData` of a message with one transaction is appended to that, outside the content tag, where 0.5.0 reads it too. With several, each new transaction gets a recorded rejection, and a file is refused.
  A recall carries the group of its own container, without totals, and any other part causes a recorded rejection. A repeat keeps its result in all cases. A substitute camt.056 or camt.029 has the text.
- **Cost:** Those messages no longer pass. A gateway of 0.5.0 reads a recall with a group, but omits the group.
- **Test:** `test_message_parts.py`.
