# B257: a recorded rejection gave RJCT to a return that had settled

**Found by** a model that reviewed payment files, as a lead from the code. The model that fixed it reproduced it on real processes.

**Symptom.** A return settled, and a rejection under its `RtrId` was recorded later: that of an overlapping delivery, or of another return. Once the reference had expired, a new path reported the settled return as `RJCT` with `return_exceeds_original`.

**Cause.** The plan gave a row the recorded reason whenever its reference was unused. The ledger does not: it answers a late return with `return_window_ended`, and the client then searches for the first one.

**Fix.** The plan takes no rejection from a record if the return may be late, and sends it. A return's reference outlasts its credit's window, so in any other case the table shows its settlement.

**Test.** `test_another_return_with_its_id_does_not_hide_a_settled_one`.

**Cost.** One request for such a return, which a dry run lists as `pay`.
