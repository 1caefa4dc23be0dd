# B254: a truncated spare segment stopped the replica

**Found by** a model that tested the fix of [B225](b225-truncated-active-segment.md) and had not written it.

**Symptom.** After a truncation of the preallocated next segment, the replica exited at the rollover, although nothing was lost.

**Cause.** The writer expected the length that the file had when it was prepared.

**Fix.** It takes that length at its first write.

**Limits.** A spare segment that is deleted still stops the replica, and costs a rejoin.

**Test.** `a_truncation_of_the_spare_segment_loses_nothing`.
