# B260: a lost remittance withheld the earlier rows of its page

**Found by** a model that tested storage and had not written it.

**Symptom.** The only archive lost a `.payloads` file. `feed` exited with `too_old` and printed no row, not even the 90 intact ones before the loss.

**Cause.** `prove_rows` fails if any receipt is missing, and the command line and Python passed it a whole page of up to 1,000 rows.

**Fix.** Both call `prove_page`, which ends the page before the first row whose remittance no replica has. The next page starts at that row, and fails.
A draft decided whether a page was the last before it was cut, so `--all` exited with 0. The tester's script caught that.

**Cost.** Without `--all`, that short page exits with 0 and is not `is_complete`.

**Test.** `a_feed_prints_the_rows_before_a_lost_remittance_and_then_fails`.
