# B255: a run under rules version 3 reported an RJCT that another delivery then paid

**Found by** a model that was fixing B182, from the code. It repeated on real processes.

**Symptom.** Between the upgrade and the activation, a transaction got `RJCT`, and its delivery to another path paid it. The results also marked that rejection as confirmed, so B251's stop did not apply.

**Cause.** `confirm_rejections` required the record for a settled row, but assumed it for a rejected one.

**Fix.** It requires the record for both. Without it the transaction is `PDNG`. A late return needs none, because its window never reopens.

**Test.** `a_rejection_is_pending_until_rules_version_4_records_it`.

**Cost.** Until the activation, a message with a rejected transaction exits with 5, and a rerun sends that transaction again unless it is a conflict.
