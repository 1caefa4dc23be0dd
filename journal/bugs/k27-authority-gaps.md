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
The manual states this limit.

## A barred admin key enrols a terminal that pays: fixed in 0.5.0

The ledger cannot tell who holds an enrolled key, so a barred key now needs a second signature for every enrolment that permits a further payment. The bar names that approver.

- The bar itself imposes the rule. A separate, optional setting would have left every barred bank exposed.
- Only a quorum replaces the approver. If the admin key could, so could its thief; if nobody could, a lost key would end the bank's enrolments.
- An approval counts once. Otherwise a thief would replay it to restore a revoked terminal. Comparing its time with the last enrolment's fails while ledger time lags the approver's clock.
- Another bank's admin key as the approver needs no new state, but one faulty member could then approve for the thief.

Tests: `barred_admin_key_cannot_enrol_a_terminal_that_pays`, `an_approval_needs_the_approver_and_counts_once`.
