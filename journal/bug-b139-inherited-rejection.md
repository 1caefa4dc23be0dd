# B139: a paid transaction inherits a rejection after a new list

**Found by** a model that tested the fix of B131 and had not written it. **Open; no fix was tried.**

**Symptom.** A transaction settles, another with its UETR is rejected, and a third message follows with `--new-list`. If the first is
sent again after the reference window, it gets `RJCT`. Before B131's fix it was paid twice.

**Cause.** A new list keeps the rejection of that UETR, and discards its settlement.

**Expected failure.** `test_a_paid_message_does_not_inherit_a_conflict_after_a_new_list`.
