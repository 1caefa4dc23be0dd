# B249: a settled transaction got RJCT at another path (partly fixed)

**Closed in 0.5.0** by [dated references](../dated-references.md). The rest describes release 0.4.0 and its tests.

**Found by** a model that tested payment files and had not written them.

**Symptom.** A conflict was rerun after the window. A later message that repeated the settled transaction then got `ACSC` at its path, and `RJCT` with AM12 at another.

**Cause.** The rerun renewed the conflict by an amount of zero, so its record no longer implied a settlement. A settled row also accepted a record of any reason as its cover.

**Fix.** A payment's conflict is renewed by a transfer from the account to itself. Only a record that implies a settlement covers a settled row; otherwise the run exits with 5.

**Second fix.** If other content was rejected under the UETR after the payment's window, that record kept its reason, and another path gave it to the settled transaction.
From rules version 4, a transfer from an account to itself replaces such a reason. Records of one reference can therefore differ, and every lookup takes the one with the latest position: two can have the same expiry.

**Open.** If a message from after the payment's window reaches the other path first, neither that path nor the reference table knows the payment. The transaction is then new, and is paid or rejected like any other.
A fuzzer on real processes got such an `RJCT` in 4 of 96 histories. Only the history could tell it from a first delivery, and that is pruned, so a run that stopped whenever it cannot know would stop every new UETR.
`a_new_path_does_not_reject_a_transaction_that_settled_before_the_window` is expected to fail.

**Test.** `a_conflict_that_is_renewed_after_the_window_does_not_reject_the_settled_transaction` and `a_record_with_an_unrelated_reason_does_not_cover_a_settlement`. `a_record_with_an_unrelated_reason_does_not_reject_a_settled_transaction` and the ledger's `a_transfer_to_the_same_account_replaces_a_rejection_in_memory_and_on_disk` test the second fix.

**Cost.** A renewed conflict stops a delivery to a new path, where it got `RJCT`. After a replacement, a rerun of the message with the other content stops too.
