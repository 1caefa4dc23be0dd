# B276: a restart cleared the due copies

**Found by** a model that tested storage and had not written it.

**Symptom.** An audit that exited with 5 for missing copies passed after a restart, while one of the members that had pruned the shares was down.

**Cause.** The fix of [B152](b152-audit-ignores-copies.md) counted an unheard peer as having pruned nothing, and saved the result over the stored height.

**Fix.** The survey passes two bounds, for unheard peers that have pruned nothing and everything. The store clamps its height to them.

**Cost.** A due height stays until the copies are made, or the claims refute it.

**Second fix.** A model that tested the operator's procedures and had not written them cleared the due copies by giving a peer an empty archive. That peer claims `oldest_height` 1 with a gap, so the upper bound now uses its first stored height.

**Open.** A peer's replaced disk still clears them: with the second fix, the audit passed with 40 copies missing, at a margin of 0 (one run). The likely cause, which was not traced, is that an empty disk claims no gap until it has a snapshot. By the code, the bound also falls once a peer has refilled its blocks but not yet its shares.

**Tests.** `test_margin_waits_for_the_copies_of_what_was_pruned_early`, `copies_stay_due_while_a_member_refills_its_pruned_blocks`. `copies_stay_due_after_a_member_replaces_its_disk` is expected to fail.

**In 0.5.0** [one agreed retention](../agreed-retention.md) has replaced this mechanism.
