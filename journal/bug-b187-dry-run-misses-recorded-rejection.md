# B187: A dry run says `pay` for a recorded RJCT (open)

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** For a second delivery, at another path, of a transaction that got RJCT, `--dry-run` prints `pay`. The real run correctly gives RJCT, and pays nothing.
- **Cause:** The query `reference_statuses` does not return recorded rejections, and a dry run sends no request.
- **Fix:** Not attempted. The query's reply needs a new status, which changes the protocol.
- **Test:** `test_a_dry_run_of_another_delivery_reports_a_recorded_rejection`, expected to fail.
