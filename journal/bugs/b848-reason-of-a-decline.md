# B848: A rerun replaced the payee's reason for a decline

- **Found by** a model that tested the payment files, and had not written them. A model that tested the clients found the same for a pacs.028.
- **Symptom:** `AC04` became `MS03`, and the first report was overwritten. After one repeat and the record's expiry, an enquiry also said `MS03`.
- **Cause:** Only the resolution has the reason. A file read the status alone, and a search of the history can end at a repeat's entry.
- **Fix:** `resolve_conflict` fetches the resolution, and `fetch_payment` follows a repeat to it. Without the entry the code is `NARR`, and the earlier report is kept.
- **Cost:** One read for each declined transaction.
- **Test:** `test_a_rerun_keeps_the_reason_of_a_decline`, `test_an_enquiry_has_the_reason_of_a_decline_whose_record_has_expired`.
