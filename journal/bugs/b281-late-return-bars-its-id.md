# B281: `return_window_ended` barred its `RtrId` for another credit

**Closed in 0.5.0** by [dated references](../dated-references.md). The rest describes release 0.4.0 and its tests.

**Found by** a model that tested payment files and had not written them.

**Symptom.** After that rejection, a return of a new credit under the same `RtrId` got `return_window_ended` at that path, and then `invalid_amount` at another.

**Cause.** `apply_other_contents` copied every rejection of a reference to other content, although the ledger records none for a late return.

**Attempt, undone.** Ignoring that rejection let a rerun pay a return with a final `RJCT` ([B287](b287-rerun-pays-rejected-return.md)).
Other content does not imply another transaction, because the credit that `OrgnlUETR` names can change.

**Meanwhile.** Give the new return a new `RtrId`, as after any `RJCT`. No money moves.

**Test.** `test_a_late_return_does_not_bar_its_id_for_another_credit`, expected to fail.
