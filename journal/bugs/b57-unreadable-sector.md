# B57: one unreadable sector prevented the start

- **Found by:** A model that tested storage and had not written it.
- **Symptom:** `EIO` in the manifest's second copy, or in a recent segment, ended the start with exit code 1. Another tester found the same
  for a truncated manifest.
- **Cause:** Both were read whole, and the manifest was split at half of its present length.
- **Fix:** After an error the file is read by sector. An unreadable sector of the log counts as synced and lost, unless it follows the seal.
  The manifest's first copy is tried at each page boundary.
- **Rejected:** Treating any number of errors as damage: an outage of shared storage would make many replicas rejoin at once. At 256 KiB the
  start fails.
- **Cost:** A bad sector in the unused end of the active segment causes a needless rejoin.
- **Tests:** `an_unreadable_sector_costs_one_manifest_copy_or_counts_as_log_damage`, `the_manifest_survives_the_loss_of_either_copy`.
