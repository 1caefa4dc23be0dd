# B890: One message exhausted the gateway, or timed out its acceptances

- **Found by** models that tested the gateway and its limits, and had not written them.
- **Symptom:** On links of 100 ms, a pacs.028 of 10,000 never completed, and an acceptance waited 24 s behind it. A pacs.008 of 4.7 MB with a header of 120 KB took 2.5 GB.
- **Cause:** Each enquiry made its own poll, in one queue with all other searches. Each transaction hashed and copied the header, and each enquiry read every group.
- **Fix:** Statuses and receipts are read in batches. Answers have their own permits, and one message takes at most 12 of the other 16. Groups are read once.
  The copies of a header may total 16 times the message's size. A larger total gives 400, which rejects no transaction.
- **Cost:** Such a message must be split. Credits are still searched for one by one, so a large enquiry about them may need a second delivery of its pending ones.
- **Test:** `test_a_header_is_not_copied_without_a_bound`, `a_batch_has_the_inputs_that_still_wait`.
