# B461: a statement gave up on a signer at its first closed connection

**Found by** a model that read the code. It suspected `not_ready`, but that refusal was retried.

**Symptom.** If only f + 1 replicas had the period and one of them restarted, the statement failed at once, and the replica's progress was lost.

**Cause.** `fetch_summary` repeated refusals, but not a failed connection or a timeout.

**Fix.** It repeats every transient error, from the same signed progress, and lets another replica work meanwhile.

**Test.** `a_summary_waits_for_a_needed_signer_that_restarts`.
