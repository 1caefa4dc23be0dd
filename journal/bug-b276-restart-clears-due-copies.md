# B276: a restart cleared the due copies

**Found by** a model that tested storage and had not written it.

**Symptom.** An audit that exited with 5 for missing copies passed after a restart, while one of the members that had pruned the shares was down.

**Cause.** The fix of [B152](bug-b152-audit-ignores-copies.md) counted an unheard peer as having pruned nothing, and saved the result over the stored height.

**Fix.** The survey passes two bounds, for unheard peers that have pruned nothing and everything. The store clamps its height to them.

**Cost.** A due height stays until the copies are made, or the claims refute it.

**Test.** `test_margin_waits_for_the_copies_of_what_was_pruned_early`.
