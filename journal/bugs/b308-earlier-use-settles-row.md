# B308: an earlier window's payment was reported as that of an unpaid row

**Found by** a model that tested payments on real processes.

**Symptom.** An earlier release had paid a monthly list, and was killed in the next one, which had equal rows and references. The continued run reported all rows as settled, and paid none.

**Cause.** An unknown row took any equal settlement in the history as its own.

**Fix.** A settlement counts only if it is at most one window older than the first request for the row.

**Test.** `test_the_history_settles_only_the_rows_that_were_sent_within_its_window`.
