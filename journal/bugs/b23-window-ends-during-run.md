# B23: The window ends during a rerun

- **Found by** a model that tested the connectors and had not written them.
- **Symptom:** With pruned receipts and a pause of 14 s, a rerun paid 45,160 of 30,000.
- **Cause:** The age was checked once, and rows that the table listed as settled were sent to obtain a proof.
- **Fix:** Such rows are not sent (B24). `Deadlines` checks each signed request: it must expire before the earliest expiry of a reference that an earlier request can have taken. A window that a quorum cuts to less than a run's duration, during that run, is not noticed.
- **Cost:** Unknown rows need `--allow-old-file` 40 s earlier, and always if the window is shorter than that.
- **Test:** `reference_window::no_request_for_an_unknown_row_outlasts_its_window`.
