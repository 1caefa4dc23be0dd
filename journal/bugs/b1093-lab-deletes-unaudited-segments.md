# B1093: The lab could delete archived segments before their audit

- **Found by** the test of the lab's back office, once in CI.
- **Symptom:** From day 5 on, the audit stayed `incomplete`, since block 1 was in no archive.
- **Cause:** The lab read the watermark after the audit's verdict, and deleted the archived segments below it. A pass that had seen an earlier watermark need not have verified them. That order of steps gives the same verdict on real processes, although the lab's race itself has not recurred.
- **Fix:** Before it deletes, the lab waits for a pass that began after it read the watermark.
- **Test:** `back_office_closes_exports_and_audits_each_day_and_deletes_old_segments`, which depends on the race, and `test_archived_segment_may_be_deleted_only_after_an_audit_that_saw_it_pruned`, which runs both orders.
