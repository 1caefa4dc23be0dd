# B867: a thief names the approver unseen

- **Found by** a model that followed other testers' leads, and had not written the code.
- **Symptom.** A stolen admin key ran `bar-payments` with the thief's approver. After the runbook, the bank could enrol no terminal that pays, and nothing showed why.
- **Cause.** The bar and its approver pass to a replacement, and no interface listed them.
- **Fix.** Every replica's status lists `barred_banks` with their approvers, and the runbook has a quorum replace a foreign one. The bank then enrols terminals again.
  Clearing the bar at a replacement was rejected, since a thief's proposal could then lift a real one. So the admin key itself stays unable to pay.
- **Cost.** None.
- **Test.** `create_barred_fixture` in the ledger's tests checks the list.
