# K22: one member held the margin or the replicated height down

**Found.** The authors knew it, and a model that had not written the code reproduced it. With one of seven down, three finished
rebuilds gave a margin of -1. A substitute at 1 kB/s held `replicated_height` back and stayed healthy.

## The slow substitute: fixed

Substitutes were never replaced. Under rules version 4, one that trails the median at three reviews is replaced and counts as faulty.
A correct but slow substitute thus causes further copies. The test is `state_tests::late_substitute_is_replaced_from_rules_version_4_on`.

## The margin: it is as promised

The margin "counts `repair_pending` until every replica has completed the repair". With member 6 of seven down:

| Source | Pending repairs | Expected margin |
|---|---|---|
| The promise | k | 2 - max(1, k) |
| The script of B69 | 2 | 0 |
| The script of K22 | 3 | 1 |

Member 6 completes nothing while it is down. So K22's script contradicts the promise, whatever the rule. It also contradicts B69's script
unless the margin rises with time, or with a further repair. The promise is the safe side. A replica that was only down is correct, and must
never answer wrongly. When it returns, it accepts what the repaired members signed before, and more than f such members can mislead it. No
status can tell whether retired keys were stolen, or whether a replica that claims to lack a repair lies.

| Tried or considered | Result |
|---|---|
| After 45 s, the lagging replica counts in place of the members that have rejoined | Built. Both scripts passed, but only because 45 s lay between their durations. From then on the margin was higher than promised, so we removed it. |
| The lagging replica counts as the one fault at once | The margin in B69's state would be 1. |
| It counts as the one fault once more than f repairs are pending | By calculation both scripts pass, but the margin rises from 0 to 1 at the moment when that replica stops being safe. |

**Cost.** While a replica is down, or claims to lack the repairs, each repair lowers the margin. Payments settle, and the status is ready. K22's first script fails.

**Test.** `health::pending_repairs_count_without_a_timeout`. It replaces `replica_that_completes_no_rejoin_counts_as_one_fault` and two expected failures, which all demanded a margin above the promised one.
