# B51: one member makes the protocol thrash

**Found by** a model that tested consensus and had not written it.

**Symptom.** A member with an inactive lane sent a burst in each `leaderless` epoch. The cluster switched in over 70 of 78 epochs.

**Cause.** Each change of the load released the dwell time and erased the memory of reversals, and one member can change the load.
Stalled rounds and changes of the network did the same, the latter for the choice of leader too.

**Fix.** In rules version 4, `Dwell` charges 16 epochs for each switch, and grants a release only while at most four switches are unpaid.
That bounds every cause at once. Two other designs were not built: leaving the f largest lanes out of the load would cover only this
cause, and keeping the reversals across releases would lengthen the wait after each real change.

**Result.** In the learner's test at n = 31, the attack caused 999 switches in 1,000 epochs. One or ten members now cause at most 70.

**Cost.** After five switches in quick succession, the reaction to a real change can wait for up to 64 epochs.

**Test.** `members_that_load_only_leaderless_epochs_cannot_make_the_protocol_thrash`. The other learner tests run under version 4 with
unchanged bounds, and the golden vectors keep version 3.
