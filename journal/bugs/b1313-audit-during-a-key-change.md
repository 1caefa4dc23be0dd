# B1313: An audit during a key change doubted an intact history

**Found by.** A model that paused the offline commands at random, and had not written them.

**Symptom.** About 1% of paused audits exited with 5: "retired keys could have forged" a block. A rerun passed.

**Cause.** The audit opens the blocks, and then reads the key changes. A change in between retires the signers of the last opened block, and the blocks that prove it lie beyond that end.

**Fix.** Before that verdict, the audit opens the history again. If that proves the block, it continues from its checkpoint.

**A second cause.** With that fix, three runs of the same load still had the verdict in 4 of 398, 0 of 311 and 0 of 469 audits. A replica syncs a key change before it logs the certificate of the change's block, so for one sync both openings see the change without that block.
With syncs of 150 ms, 1 of 273 audits doubted block 513 while the stored change was that of block 514. The audit now waits up to 5 s for the block of a stored change. With that, none of 1,464 audits of the same script failed.

**What cannot be fixed.** If a replica with a retired key stays behind its change, the verdict is true: a holder of that key could have written the same disk. It ends once the replica runs with its new key.

**Cost.** One more opening of the history before such a verdict, and up to ten while the directory ends below a change.

**Test.** `an_audit_passes_although_its_replicas_key_is_retired_meanwhile`, and `an_audit_waits_for_the_block_of_a_stored_key_change`, which also checks the true verdict. Both fail without the second opening, and the latter also without the wait alone.
