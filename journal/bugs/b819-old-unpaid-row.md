# B819: `--continue-old-run` paid a row that a copy had paid

- **Found by** a model that tested upgrades and had not written them.
- **Symptom:** Under 0.4.0 a copy paid a rejected row. Eight days later the original was finished, and paid it again.
- **Cause:** Rejected and unsent rows of old results had no record, so neither the history nor the old window was checked for them.
- **Fix:** They are treated like pending rows, with the earliest time in the results.
- **Cost:** Such a row is `unknown` after the old window, even if nobody paid it.
- **Test:** `test_an_unpaid_row_that_a_copy_may_have_paid_before_the_window_is_not_sent`.
