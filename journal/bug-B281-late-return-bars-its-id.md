# B281: `return_window_ended` barred its `RtrId` for another credit

**Found by** a model that tested payment files and had not written them.

**Symptom.** After that rejection, a return of a new credit under the same `RtrId` got `return_window_ended` at that path, and then `invalid_amount` at another.

**Cause.** `apply_other_contents` copied every rejection of a reference to other content, although the ledger records none for a late return.

**Fix.** It ignores that rejection. Another return of the same credit gets it from the ledger again.

**Cost.** One request and one search for such a return.

**Test.** `test_a_late_return_does_not_bar_its_id_for_another_credit`.
