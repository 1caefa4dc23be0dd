# B865: an approval that was confirmed undoes a later revocation

- **Found by** a model that tested upgrades and permissions, and had not written them.
- **Symptom.** An approver signed one enrolment twice, and both lines were confirmed. After the key's revocation, the barred admin key alone enrolled it again with the second line.
- **Cause.** An approval was used up only if it changed the enrolment. The second got `already_applied` from `apply_repeat`, which recorded nothing.
- **Fix.** Under rules version 6 that path uses it up too, if the bank's approver has signed it. Any other signer's is not recorded, or an admin key could fill the table.
- **Cost.** None. A repeat that was confirmed before the activation has no record, and stays usable for the rest of its 7 days.
- **Test.** `a_confirmed_approval_does_not_undo_a_revocation`.
