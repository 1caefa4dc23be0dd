# K22: one member held the margin or the replicated height down

**Found.** The authors knew it, and a model that had not written the code reproduced it. With one of seven down, three finished
rebuilds gave a margin of -1. A substitute at 1 kB/s held `replicated_height` back and stayed healthy.

**Cause.** Every rejoin counted at the replica that had not executed it. Substitutes were never replaced.

**Fix.** After 45 s such a replica counts as one fault in place of the members that have rejoined. They have signed nothing false,
so they can mislead no other replica. The 45 s are a policy, not a bound that safety needs: a short outage keeps the stricter
count. Under rules version 4, a substitute that trails the median at three reviews is replaced and counts as faulty.

**Cost and limits.** Key changes still count for as long as one replica has not executed them, since retired keys may be stolen. A
correct but slow substitute causes further copies.

**Tests.** `health::replica_that_completes_no_rejoin_counts_as_one_fault`,
`state_tests::late_substitute_is_replaced_from_rules_version_4_on`.
`health::silent_replica_that_misses_key_changes_counts_as_one_fault` and
`health::replica_that_claims_to_lack_key_changes_counts_as_one_fault` are expected to fail: over 45 s after three of seven members
began to replace their keys, the margin is -1 instead of 1.
