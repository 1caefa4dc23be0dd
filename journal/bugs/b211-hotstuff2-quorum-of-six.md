# B211: under `hotstuff2`, a quorum of 3f + 3 members can stall

**Found by** a model that tested the core and had not written it.

**Symptom.** Two of six members were down. They started again while two others were killed. The four running members settled nothing until a fifth returned.

**Cause.** Only the trusted members lead, and they were as few as a quorum. With 3f + 3 members, half of a quorum can be down while another quorum runs.
If those alternate with the running leaders, no two consecutive views succeed, so nothing commits and the epoch never ends.

**Fix.** In rules version 4, the learner trusts more than twice as many members as a quorum can do without. That changes only clusters of 3f + 3 members.
The protocol itself does not raise the count, because logged votes and certificates depend on each view's leader.

**Cost.** While f + 1 of such a cluster's members are distant or suspected, one of them takes part in the rotations of `hotstuff2` and `sbft`. A cluster under rules version 3 keeps the bug.

**Test.** `hotstuff2_commits_with_any_quorum_of_six_members` failed before the fix.
