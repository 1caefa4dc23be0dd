# B1093: The lab could delete archived segments before their audit

- **Found by** the test of the lab's back office, once in CI.
- **Symptom:** From day 5 on, the audit stayed `incomplete`, since block 1 was in no archive.
- **Cause:** It is inferred from the code, and was not reproduced. The lab read the watermark after the audit's verdict, and deleted the archived segments below it. A pass that had seen an earlier watermark need not have verified them.
- **Fix:** Before it deletes, the lab waits for a pass that began after it read the watermark.
- **Test:** `back_office_closes_exports_and_audits_each_day_and_deletes_old_segments`, which depends on the race.
