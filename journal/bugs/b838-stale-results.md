# B838: The previous list's results showed unpaid rows as settled

- **Found by** a model that tested the command line and the Python package, and had not written them.
- **Symptom:** The next list replaced a paid one at its path, and its run timed out or was stopped. The old results stayed, with equal rows.
- **Cause:** Results were archived only after the statuses had been read, and did not name their input.
- **Fix:** Results have a hash of their input. A run archives those of another input before it reads its own, and checks again after writing. That covers messages, invalid files and the unpaid rows too. A message that has waited for the lock is read again, since the directory may have changed.
- **Cost:** Results have up to three more columns, and the input is hashed three more times.
- **Test:** `a_failed_run_leaves_only_the_results_of_its_own_file`, `a_run_leaves_no_results_beside_the_next_file`, `test_a_message_that_waits_for_the_lock_follows_the_current_directory`.
