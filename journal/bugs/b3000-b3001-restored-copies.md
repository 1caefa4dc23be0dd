# B3000, B3001: two faults in the detection of copies

**Found by** a model that tested the fixes of K5 and B1050, and had not written them.

## B3000: a restore over the existing directory went undetected

**Symptom.** Two members took an atomic copy while they ran, and later restored it with `rsync`. Neither detected it, and they forked the ledger.

**Cause.** `origin` was renewed once in each process, so the copy had the same bytes, and `rsync` left the file.

**Fix.** It is replaced every second, and [synced](b3200-b3202-late-regressions.md). A copy from the last second before a stop can still go undetected in that way.

## B3001: one member's old copy disputed real blocks

**Symptom.** One member returned on an old copy after pruning had passed its archive's end. That archive, the only one, then withheld its real blocks above the copy for good. This was a regression.

**Cause.** Every start on a copy counted as a continuation of the consortium.

**Fix.** The copy's height is recorded only once the replica votes, and only if it has logged no rejoin. A peer's proof of a lost statement shows that the chain went on. A member that is merely late for a continuation rejoins without one.

**Tests.** `test_copy_that_is_written_over_its_original_is_detected` for B3000, and `test_copy_of_a_running_replica_is_detected_and_its_proven_loss_disputes_no_block` for B3001. Each fails by its last assertion without its fix.
