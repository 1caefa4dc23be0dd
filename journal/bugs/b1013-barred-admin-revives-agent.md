# B1013: a barred admin key alone revives the revoked settlement agent

- **Found by** a model that tested the operator's tools and had not written them.
- **Symptom.** The agent's key was revoked. The barred admin key enrolled it again as read-only, and it then moved 40,000,000 between two banks with `defund` and `fund`.
- **Cause.** Whether an enrolment needs the approver depended only on its permissions, which do not limit the agent. A revocation leaves the appointment.
- **Fix.** Under rules version 6, enrolling the appointed key while it is revoked needs the approver. Ending the appointment at the revocation was rejected: a bank that is not barred could then no longer resume its agent without a quorum.
- **Cost.** None.
- **Test.** `a_barred_admin_key_alone_does_not_revive_the_settlement_agent`.
