# B306: `--continue-old-run` without old files paid twice

**Found by** a model that tested payments on real processes.

**Symptom.** The list id and the date were added in a renamed copy, or a killed run of 0.2.0 had left no results. Rows whose records had expired were paid again.

**Cause.** The option had no effect if it found nothing to continue.

**Fix.** That is an error.

**Test.** `test_unresolved_requests_of_a_journal_are_paid_once`.
