# B4001: a test of the archive raced with an upload

- **Found by** a run of the full CI.
- **Symptom.** `stopped_archive_supplies_no_block_between_a_restored_copy_and_its_start` failed in 57 of 600 runs on a loaded machine.
- **Cause.** The test was wrong. It starts the archive's process, and expected that it serves no block above 6. That process may already have uploaded block 9 from the data directory, which is correct.
- **Fix.** The test compares blocks 1 to 8. No second reader has checked that change.
- **Test.** The module's tests then passed 300 of 300 runs under load.
