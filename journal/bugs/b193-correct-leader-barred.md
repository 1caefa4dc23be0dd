# B193: a correct member is barred as slow

**Found by** a sweep of the simulator.

**Symptom.** At 580feac, seed 1204070926 with `--replicas 4` bars member 3 for `SlowForMajority` on a stable network, under `hotstuff2:coded`.
Later commits changed the timing, so the plan passed without a fix.

**Cause.** The first guess was that the successor was charged with the previous epoch's delay. The decoded complaints show a lost view instead:

1. Member 0 has equivocated, so the others request view 4, which skips its view 3. They report the certificate of view 1.
2. Member 3 leads view 4. It has every unsuspected member's report, and proposes on that certificate.
3. Member 0 has collected the votes of view 2, and proposes for view 3 all the same. Members 1 and 2 vote, as a replica may after a request, and lock on view 2.
4. They cannot vote for member 3's proposal. The view times out, and they complain about member 3. With the liar's complaint that is a majority.

**Fix.** A replica does not complain if it has a higher certificate than the one that it reported with its request for that view.
The locked voters send that certificate to all while the view stalls, so the other replicas excuse the leader too. With only this change, the plan passes at e0f9fe47.

| Other design | Why not |
|---|---|
| No vote in a view that the replica has asked to skip | While f members are down, a commit needs the vote of a replica that joins a request before it has the preceding block. |
| Also compare the proposal's parent with the reported certificate | It was built first, and the plan still failed: the late block commits the proposal's slot, which prunes the proposal. A liar could satisfy it anyway. |
| Only the locked voters excuse the leader | A liar can lock just one, and the others would complain. |

**Cost.** The view is still lost. A faulty leader can escape a complaint in the same way, but only directly after a failed or skipped view, and replicas still skip it afterwards.

**Test.** `hotstuff2_does_not_blame_a_leader_for_a_certificate_that_follows_the_reports` failed before the fix.
