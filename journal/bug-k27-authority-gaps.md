# K27: three gaps in authority

**Found by** the models that wrote the ledger, and reproduced by one that had not.

## A proposal without `created_at` undoes a later one: fixed

Two such proposals are ordered by their submission. `admin approve` now refuses them, so no quorum can approve a new one. Approvals that
exist stay valid until they expire. Test: `a_proposal_is_approved_only_after_its_creation_time`.

## A narrowed key confirms a guessed payment: no fix keeps the promise of repeats

A key that may not debit an account gets `settled` if it repeats a payment of that account exactly, and `not_authorized` otherwise. The
manual promises that a repeat is `settled` despite a narrowed key, whichever key paid. A wrong guess moved nothing, so it cannot be
`settled`. The two results therefore differ under any rule that keeps that promise, and a guess is the same request as a repeat.

| Rule | Why not |
|---|---|
| Check the range first | It says `rejected` of a payment that was made, which invites a second one by other means. |
| Confirm only to the key that paid | The same, when a second terminal retries. |
| Refuse both guesses | It closes the gap, but a narrowed key's repeat is no longer `settled`, and its other payments no longer `not_authorized`. Both are promised. |

A guess needs the reference, both accounts, the amount and the remittance, and leaves an entry in the ledger.
Expected failure: `narrowed_key_cannot_confirm_a_guessed_payment`.

## A barred admin key enrols a terminal that pays: no promise is broken

The manual promises that the barred key's own transfers and returns are `not_authorized`, and that it still administers. The same paragraph says that it can enrol
a terminal that pays. The ledger cannot tell who holds the enrolled key, so it would have to refuse every paying enrolment of a barred bank. That breaks the promise that
the key administers. And since the bar is permanent and passes to a replacement, a bank that had revoked or lost its terminals could never pay again.
Only a second approver for each bank avoids that, which is a new feature.

`barred_admin_key_cannot_enrol_a_terminal_that_pays` stays as an expected failure, to show the limit.
