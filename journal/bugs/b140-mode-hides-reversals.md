# B140: a change of the replication mode hid reversals from the dwell time

**Found by** a model that fixed [K30](k30-bounded-slowdowns.md), in the learner's tests. It was not run on real processes.

**Symptom.** Members with inactive lanes loaded each `leaderless` epoch, enough to call for `coded`. The protocol switched 501 times in 1,000 epochs,
despite the fix of [B51](b51-protocol-thrashing.md).

**Cause.** The dwell time remembered the arms that it had left, with their replication mode. The learner left `leaderless:coded` and returned to
`leaderless:full`, which was no reversal. So the dwell time stayed at two epochs.

**Fix.** Under rules version 4, the dwell time ignores the mode, which the load chooses. The attack causes 42 switches.

**Cost.** Real loads that call for a return to an earlier protocol in another mode now lengthen the dwell time too.

**Test.** `members_whose_load_also_changes_the_replication_mode_cannot_make_the_protocol_thrash`.
