# B50: a proposal dated in the future undoes a later decision

**Found by** a model that tested authority and had not written it.

**Symptom.** A reinstatement with a `created_at` one day ahead was approved. After a later suspension, the bank submitted it and paid.

**Cause.** The ledger orders proposals by `created_at`, capped by the time of submission, and nobody checked that value.

**Fix.** `admin approve` shows `created_at`, and signs nothing that is ahead of its clock. Every quorum has a correct approver, so the value
precedes the decision. A ledger rule alone would not do: the holder could wait until the date has passed. Rules version 4 still rejects a
proposal that is over 10 s ahead, for approvals that another program or an earlier release has signed.

**Cost.** An approver whose clock is behind the proposer's must wait for the difference.

**Tests.** `a_proposal_is_approved_only_after_its_creation_time`, `proposal_with_a_future_creation_time_undoes_no_suspension`.
