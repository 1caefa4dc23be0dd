# B96: the upgrade forgot an unused new key

- **Found by** a model that tested the operator's procedures and had not written them.
- **Symptom.** A second replacement passed the guard, and the ledger stalled until one of the two members started.
- **Cause.** A key counted as used once its lane had moved, and the upgrade moves every lane.
- **Fix.** From rules version 4 on, a lane at the position of the upgrade has no batch. Version 3 keeps the fault, since its blocks must replay unchanged.
- **Cost.** A member that once changed its keys counts as inactive until its first batch after the upgrade.
- **Tests.** `new_key_is_not_active_because_an_upgrade_has_moved_its_lane`.
