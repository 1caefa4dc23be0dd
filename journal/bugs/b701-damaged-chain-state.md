# B701: no scrub read `states/`

**Found by** a model that tested storage on real processes and had not written it.

**Symptom.** A flipped bit in a chain state was never reported, and the audit exited with 6 for good.

**Cause.** Those files have no checksum, and the scrub knew no keys.

**Fix.** Each pass ends by verifying every state against its certificate, as the audit does. It logs and deletes a damaged one. No peer serves them, and an audit can start from an earlier state or from the archive.

**Cost.** One certificate check for each segment and pass.

**Test.** `test_default_scrub_soon_finds_damage_in_a_small_history_and_its_states`.
