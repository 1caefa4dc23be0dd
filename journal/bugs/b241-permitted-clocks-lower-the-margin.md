# B241: clocks within a second of true time lower the fault margin

**Found by** a model that tested the fix of B210 and had not written it.

**Symptom.** With clock errors of +0.8, +0.8, −0.8 and −0.8 s, two members were `clock_skewed` and the margin was −1, although payments settled.

**Cause.** The limit of 1.5 s applied in both directions from the median, which has its own error.

**Fix.** Only a slow clock holds ledger time back, so a fast one may be 2 s ahead of the median. A clock that is 1.5 s behind it still counts, also if it is within a second
of true time, since it can get the other banks' requests refused. The alert `WulanMemberClockSkewed` stays at 1.5 s in both directions.

**Test.** `clocks_within_a_second_of_true_time_on_both_sides_keep_the_margin`.
