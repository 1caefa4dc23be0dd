# B21: One replica overstates the reference window

- **Found by** a model that tried suspected wrong answers on the release binaries, and had not written the code.
- **Symptom:** A rerun after the window paid 1,200 of a file of 600.
- **Cause:** The window and the statuses came from one unsigned answer.
- **Fix:** f + 1 replicas must state each status, and at least the window. The shortest of f + 1 windows was rejected: a liar could then demand `--allow-old-file` at will, and teach users to pass it. So the client also waits for f + 1 windows that are no longer.
- **Cost:** f + 1 times the queries. A dry run needs f + 1 replicas.
- **Test:** `reference_window::one_replica_changes_neither_the_window_nor_a_status`, and `crates/client/tests/reference_statuses.rs`.
