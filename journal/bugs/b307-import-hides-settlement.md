# B307: an imported verdict hid the settlement

**Found by** a model that tested payments on real processes.

**Symptom.** After an old file was continued beyond its window, `lookup --reference` and reruns reported paid rows as `unknown`.

**Cause.** A lookup searched the history only for a reference without a record.

**Fix.** It also searches behind an imported settlement, and accepts only a settlement there.

**Test.** `test_the_history_settles_only_the_rows_that_were_sent_within_its_window`.
