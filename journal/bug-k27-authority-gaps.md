# K27: three gaps in authority

**Found by** the models that wrote the ledger, and reproduced by one that had not.

## A proposal without `created_at` undoes a later one: fixed

Two such proposals are ordered by their submission. `admin approve` now refuses them, so no quorum can approve a new one. Approvals that
exist stay valid until they expire. Test: `a_proposal_is_approved_only_after_its_creation_time`.

## A narrowed key confirms a guessed payment: open

A key that may not debit an account gets `settled` if it repeats a payment of that account exactly, and `not_authorized` otherwise.
Checking the range first would say `rejected` of a payment that was made, to a terminal that was narrowed between its send and its retry; it
would then pay again by other means. Confirming only to the key that paid fails alike when a second terminal retries. Answering both
guesses with a refusal instead of a rejection would close the gap, and changes a documented result code. It was not built.
Expected failure: `narrowed_key_cannot_confirm_a_guessed_payment`.

## A barred admin key enrols a terminal that pays: open

The admin key is a bank's only authority, so forbidding this would leave a barred bank unable to add a terminal. A fix needs a second
approver for each bank, which is a new feature. Expected failure: `barred_admin_key_cannot_enrol_a_terminal_that_pays`.
