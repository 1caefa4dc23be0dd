# B1023: one bank's approvals grow every member's state without a limit

- **Found by** a model that tested the core and had not written it.
- **Symptom.** An admin key named its own approver, and changed one terminal's limit in a loop. After 79,347 changes a snapshot had grown from 11 kB to 2.65 MB, for good.
- **Cause.** Each used approval got a row in the table of applied proposals, which never shrinks. Proposals need a quorum, but approvals only one bank.
- **Fix.** Under rules version 6, a used approval is kept until it expires, and an approver has at most 100,000. One mark for each terminal would have been smaller, but voids an older approval within its 7 days.
- **Cost.** A bank can enrol at most 100,000 approved terminals in a week.
- **Tests.** `expired_approvals_leave_the_state` and `unexpired_approvals_have_a_limit`.
