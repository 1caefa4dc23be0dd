# B2601: an admin key as the settlement agent could not be revoked

- **Found by** a model that tested the core on real processes and had not written it.
- **Symptom.** A quorum named an admin key as the agent. Its bank's revocation was `not_authorized`, and the key went on creating money.
- **Cause.** The appointment accepted every enrolled key, but a bank revokes only terminal keys.
- **Fix.** Under rules version 6 that appointment is `invalid_argument`.
- **What remains.** An appointment under version 5 stands, because those rules cannot change. Ending it at the activation would stop a working agent's funding without anyone's request.
- **Tests.** `an_admin_key_cannot_become_the_settlement_agent` runs both versions, and the finder's script passes. `a_bank_can_revoke_an_agent_that_version_5_has_appointed` is expected to fail.
