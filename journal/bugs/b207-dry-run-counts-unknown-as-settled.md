# B207: A dry run counted an unknown row as settled

- **Found by** a model that read the code as a tester, and reproduced by the model that fixed it.
- **Symptom:** For an `unknown` row with a `height`, whose receipt no replica has, `--dry-run` said that it had settled, and exited with 0. The real run exits with 5.
- **Cause:** The summary took every skipped row for a settled one.
- **Fix:** It counts those rows separately, as `unknown_count` in JSON, and exits with 5.
- **Cost:** None.
- **Test:** `test_a_dry_run_does_not_count_an_unknown_row_as_settled`.
