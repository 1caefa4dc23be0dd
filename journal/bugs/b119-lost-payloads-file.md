# B119: a deleted payloads file passed the scrub

- **Found by:** A model that tested this round's storage fixes and had not written them.
- **Symptom:** The member stayed `healthy` through 12 passes. One replaced disk then lost the remittances.
- **Cause:** The fix of B14 read only the frames that exist. Custody knows which should exist, but checked once an hour, whatever
  `scrub_interval_s`.
- **Fix:** Each finished pass of the scrub starts custody's check.
- **Rejected:** A second rule in storage for what is required: it would not know the copies that custody adds.
- **Cost:** A loss stays unnoticed until the next pass, as any silent damage does.
- **Tests:** `test_scrub_repairs_a_deleted_payloads_file`.
