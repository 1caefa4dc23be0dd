# B1571: a restore after a change disowned proven history

**Found by** a model that tested the operator's tools and had not written them.

**Symptom.** A member was down during a change of addresses, and ran `archive restore` before its replica. Every segment below an old gap then stopped counting as archived, for good.

**Cause.** The fix of B830 discarded all proofs below a change that only fetched blocks had shown, since those blocks were accepted on outdated keys. That included the proofs from long before the change.

**Fix.** The process records when it fetched each height. A change revokes the proofs of what was fetched after it, also if the replica shows it. The other heights become inherited: they are checked again, and stay valid where nothing refutes them.

**Cost and limits.** The times are in memory. What a killed restore had fetched on outdated keys is only inherited, so a forgery below a gap would stay until the gap is filled.

**Test.** `change_that_only_a_restore_shows_revokes_only_the_proofs_of_fetched_blocks_below_a_gap`.
