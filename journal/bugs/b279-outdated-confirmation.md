# B279: an outdated confirmation of a rejection hid a settled return

**Found by** a model that tested payment files and had not written them.

**Symptom.** A record for an earlier credit rejected a return at one path. After that record, the return settled at another path.
A window later, with a new record under its `RtrId`, the first path reported `RJCT`.

**Cause.** Any confirmed rejection suppressed the search for a late return, even if its record had expired within the credit's window.

**Fix.** The plan discards such a confirmation, so the run searches.

**Cost.** If the rows are pruned, such a return is `PDNG` instead of `RJCT`.

**Limit.** The comparison uses the present window. By the code, it can miss a record and a credit that both precede a shortening of the window.

**Test.** `test_a_rejection_by_a_record_older_than_its_credit_does_not_hide_a_return`.
