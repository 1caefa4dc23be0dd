# B1014: the approver's key becomes the admin key

- **Found by** a model that tested the operator's tools and had not written them.
- **Symptom.** A quorum approved `replace-keys` with the bank's approver as its new admin key. That one key then approved and enrolled a terminal that pays.
- **Cause.** `set_approver` refuses the bank's keys, but `replace_keys` did not refuse its approver.
- **Fix.** Under rules version 6, an approval by the bank's admin key is `insufficient_approvals`, and a quorum names another approver.
  The first fix rejected the replacement. A model that tested it showed that a thief could then void the replacement of the stolen key, by naming the new key as the approver.
- **Cost.** None.
- **Test.** `an_admin_key_is_not_its_own_approver`.
