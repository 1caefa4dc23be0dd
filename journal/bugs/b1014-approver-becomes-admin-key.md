# B1014: the approver's key becomes the admin key

- **Found by** a model that tested the operator's tools and had not written them.
- **Symptom.** A quorum approved `replace-keys` with the bank's approver as its new admin key. That one key then approved and enrolled a terminal that pays.
- **Cause.** `set_approver` refuses the bank's keys, but `replace_keys` did not refuse its approver.
- **Fix.** Under rules version 6 that is `already_exists`. Only the bank's own approver counts, since naming one needs no proof of possession, and another bank could otherwise block a new key.
- **Cost.** None.
- **Test.** `the_approver_does_not_become_the_admin_key`.
