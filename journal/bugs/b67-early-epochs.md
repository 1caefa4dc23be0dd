# B67: one member ends most epochs early

**Found by** a model that tested consensus and had not written it.

**Symptom.** A member toggled 100 ms on its own packets, and 59 of 65 epochs ended early.

**Cause.** Replicas requested a decision when their round trip to a quorum changed. Where correct members differ in distance, f members move that value.

**Fix.** The links to f + 1 members must have changed too. This is local to each replica.

**Cost.** A change of at most f links waits for the planned end of the epoch.

**Test.** `ten_members_that_change_their_links_cause_no_early_decision`.
