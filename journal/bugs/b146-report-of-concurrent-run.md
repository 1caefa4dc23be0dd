# B146: A refused message was left with the previous message's report

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** A message arrived while the previous one at its path was being paid, and was refused. `FILE.pacs.002.xml` then said `ACSC` for the previous one. With `--new-list` that report was deleted.
- **Cause:** The only check for another message's report ran before the lock, so before that report existed.
- **Fix:** A run checks again once it has the lock, and after it has written its own report, since an invalid message never takes the lock. It deletes only a report on its own message.
- **Rejected:** Reading the message under the lock. A waiting run could then pay a still later message, and report success to the sender of its own.
- **Cost:** Up to two more hashes of the message.
- **Tests:** `test_a_run_does_not_leave_its_report_beside_the_next_message`, `test_a_waiting_run_keeps_the_report_that_was_written_meanwhile`.
