# B264: an old conflict gave RJCT to a transaction that another path had paid since

**Found by** a model that tested the clients and had not written them.

**Symptom.** A transaction got a conflict at one path, and after the window settled at another. A later message got `ACSC` there, and `RJCT` at the first path.

**Cause.** A conflict in the results explained any record that implies a settlement, even one from after its own record had expired.

**Fix.** The results hold the expiry of the record that confirmed a rejection, in a field that a rejection did not use. A conflict explains only a record that was made by then. Any other stops the run.

**Test.** `a_conflict_does_not_explain_a_record_from_after_its_own_has_expired`.

**Cost.** A conflict also stops if only other paths have kept its record alive, or if no run has confirmed it.
