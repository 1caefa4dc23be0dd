# B1313: An audit during a key change doubted an intact history

**Found by.** A model that paused the offline commands at random, and had not written them.

**Symptom.** About 1% of paused audits exited with 5: "retired keys could have forged" a block. A rerun passed.

**Cause.** The audit opens the blocks, and then reads the key changes. A change in between retires the signers of the last opened block, and the blocks that prove it lie beyond that end.

**Fix.** Before that verdict, the audit opens the history again. If that proves the block, it continues from its checkpoint.

**What remains.** That race was not the only one. With the fix, three runs of the same load still had that verdict in 4 of 398, 0 of 311 and 0 of 469 audits. Those were not traced. A replica with a retired key may hold a change without its block, and the verdict is then true.

**Cost.** One more opening of the history before such a verdict.

**Test.** `an_audit_passes_although_its_replicas_key_is_retired_meanwhile`.
