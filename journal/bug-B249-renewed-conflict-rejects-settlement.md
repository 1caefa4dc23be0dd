# B249: a settled transaction got RJCT at another path (partly fixed)

**Found by** a model that tested payment files and had not written them.

**Symptom.** A conflict was rerun after the window. A later message that repeated the settled transaction then got `ACSC` at its path, and `RJCT` with AM12 at another.

**Cause.** The rerun renewed the conflict by an amount of zero, so its record no longer implied a settlement. A settled row also accepted a record of any reason as its cover.

**Fix.** A payment's conflict is renewed by a transfer from the account to itself. Only a record that implies a settlement covers a settled row; otherwise the run exits with 5.

**Open.** If other content is rejected under the UETR after the payment's window, another path still gives that `RJCT` to the settled transaction. A held record's reason cannot be replaced without a new operation.

**Test.** `a_conflict_that_is_renewed_after_the_window_does_not_reject_the_settled_transaction` and `a_record_with_an_unrelated_reason_does_not_cover_a_settlement`. `a_record_with_an_unrelated_reason_does_not_reject_a_settled_transaction` is expected to fail.

**Cost.** A renewed conflict stops a delivery to a new path, where it got `RJCT`.
