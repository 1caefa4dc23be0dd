# B205: a proposal held since 0.1.0 or 0.2.0 undoes a later decision (fixed from rules version 4)

**Found by** a model that reviewed authority, as a lead. Another one reproduced it on replicas of 0.2.0 and of this release.

**Symptom.** A reinstatement was approved under 0.2.0 and held back. The quorum then suspended the bank. After the upgrade and the
activation of version 4, the bank submitted the reinstatement and paid.

**Cause.** A proposal without `created_at` was `superseded` only by a recorded change with one. Versions 1 and 2 recorded no change of a setting,
and snapshots do not tell which settings they changed.

**Fix.** From rules version 4, a cluster whose genesis names no rules version rejects every proposal for a setting that lacks `created_at`.
No other cluster can have such approvals, because `admin approve` refuses to sign them.

**Cost.** An approval of 0.1.0 or 0.2.0 that nothing has superseded must be given again too, as the upgrade steps already ask.

**What remains.** Until the activation the proposal still applies, and so does a bank's own request of the last 30 s before the stop: the blocks of version 3 must replay unchanged.

**Tests.** `held_proposal_undoes_no_decision_of_an_earlier_release`. `held_proposal_undoes_no_decision_before_rules_version_4` is expected to fail.
