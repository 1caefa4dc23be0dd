# B13: the audit passed without the latest log segment

- **Found by:** A model that tested the operator's tools and had not written them.
- **Symptom:** `audit` passed at height 5 of 77, and `find-payment` denied a paid reference.
- **Cause:** The reader skipped absent segments, and ignored that a seal proves a successor. `find-payment` never checked the log.
- **Fix:** Recovery and the reader share `SegmentChain`. The slots also prove heights that a truncated segment has lost. `find-payment`
  reports a damaged or empty log as missing blocks.
- **Rejected:** Trusting one scan: a rollover or pruning beside it looks like a loss, so a finding must repeat.
- **Cost:** None known.
- **Tests:** `a_reference_search_reports_a_lost_end_of_the_log`.
