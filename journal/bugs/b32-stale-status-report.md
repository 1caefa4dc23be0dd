# B32: An invalid message keeps the previous pacs.002

- **Found by** a model that tested the connectors and had not written them.
- **Symptom:** A refused message had the `ACSC` report of its predecessor beside it.
- **Cause:** The report was removed only after validation.
- **Fix:** A report's `MsgId` starts with a hash of the message's bytes, and a run first moves a report with another hash to a numbered name. Removing every report first would lose a true `ACSC` whenever a rerun stops.
- **Cost:** The message is read once or twice more.
- **Test:** `test_iso_20022.py`, `test_an_invalid_message_does_not_keep_the_report_of_another`.
