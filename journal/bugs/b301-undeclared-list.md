# B301: an edited copy of a fully paid list was paid

**Found by** a model that tested payments on real processes.

**Symptom.** All rows of a list had settled before its first run, for example in an earlier release. A copy whose reference `007` had become `7` was paid again.

**Cause.** A run declared its list only if it had rows to send.

**Fix.** Every run declares a list that is neither declared nor expired.

**Test.** `a_list_whose_rows_were_all_paid_earlier_cannot_be_edited`.
