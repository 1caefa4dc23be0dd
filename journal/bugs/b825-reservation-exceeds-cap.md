# B825: a reservation across a close exceeds the debit cap

- **Found by** a model that tested extreme values and had not written the ledger.
- **Symptom.** A bank with a cap of 100 received 50,000,000, and reserved that sum. The day closed, the payee accepted, and the next day's certified position was −50,000,000.
- **Cause.** The reservation passed the cap because of that day's credits. The close reset them, and the acceptance checked nothing.
- **Fix.** Under rules version 6, an acceptance after the close is `cancelled` if the debit would exceed the cap. Other holds need not count: a new debit is admitted only if all of them fit.
  A first attempt used the current cap, and broke the rule that a lower cap does not affect what is held. So the state now keeps each cap at the close, and the higher of the two applies.
  Cancelling at the close would have been unbounded work in one block.
- **Cost.** Such a payment is cancelled although the payee has accepted it.
- **Test.** `an_acceptance_after_a_close_stays_within_the_new_cap`.
