# K9: A late repeat of a settled return was rejected

**Found by.** The manual stated it as a limit, and a model that tested the known limits reproduced it.

**Symptom.** After the return window and the return's reference had ended, the same command exited with 3, "no effect", although the payer
had the money.

**Cause.** The ledger no longer knows the first return, so its `return_window_ended` concerns the request and not the operation.

**Fix.** After that receipt, the client reads the account's rows from the credit on. It reports the first return if it finds it, and the
rejection only if f + 1 replicas show none. Otherwise the result is `unknown`, as it always is over HTTP, from `verify-receipt` and from
Rust's `submit_request`. Keeping returns in the ledger for ever would leave its state unbounded.

A suspension or a narrowed key rejected such a repeat before its window was checked. From rules version 4 on, the function that replaces a
repeat's rejection gives `return_window_ended` instead. A client could not do that, since a receipt does not show the window. Transfers
have no such case: they carry no age, so after the window an equal one is a new payment, and its rejection is true.

**Cost.** A late return reads rows for up to one query timeout. Over HTTP, a first return that is late has no final result. Nor has one
of a key that may not read the account.

**Test.** `python/tests/test_late_returns.py` and `no_other_rejection_hides_that_a_return_is_late`.
