# B235: --new-list overrode a check whose result the user had not seen

**Found by** a model that tested the clients and had not written them.

**Symptom.** At a reused path the stop named only the earlier list. Its id also disabled the check of leading zeros, so `555` was paid after `000555`.

**Cause.** The run stopped at the first of the two checks.

**Fix.** Both run, and the message names what each has found.

**Test.** `a_stop_of_the_rerun_rule_also_names_other_leading_zeros`.

**Cost.** A run that stops makes the lookups of numeric references too.
