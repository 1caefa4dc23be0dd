# B124: a back-dated submission lets an earlier proposal undo a later one

**Found by** a model that tested the fix of [B50](b50-future-proposal.md) and had not written it.

**Symptom.** A bank submitted its own suspension in a request dated 25 s back. A reinstatement that was 5 s older then applied, and the bank paid.

**Cause.** A setting took the earlier of the proposal's and the request's creation time, and the submitter chooses the latter.

**Fix.** Rules version 4 checks the proposal's time against ledger time, so it uses that time alone. **Cost:** none.

**Test.** `back_dated_submission_does_not_lower_the_time_of_a_proposal`.
