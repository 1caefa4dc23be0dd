# B908: an archive's outage ended `audit --follow`, and lowered no margin

**Found by** a model that tested the operator's procedures and had not written them.

**Symptom.** An outage of 6 s ended the audit with 1. An archive that had attested could be down without any effect on the margin, until something was pruned.

**Cause.** Every pass of the audit returned the error of opening the history. The margin counted only pruned heights.

**Fix.** After the first pass, the audit prints the error as `incomplete` and continues. A member that has attested is `missing_history` while its archive is down. One that has given up its archive counts only if it lacks a pruned block, as before.

**Cost.** Each restart of such an archive lowers the margin for a moment, as the manual has always said.

**Tests.** `test_following_audit_outlasts_an_outage_of_the_archive` and `test_outage_of_an_attesting_archive_lowers_the_margin_before_any_pruning`.
