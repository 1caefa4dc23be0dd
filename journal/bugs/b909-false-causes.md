# B909: the status and the dashboard stated false causes

**Found by** a model that used the dashboard as an operator would, one that reviewed the tests, and one that tested the links. None had written them.

| Symptom | Cause | Fix |
|---|---|---|
| Two silent members of four gave `uplink_full` at 1% of use. | The egress's shared queue delay includes the links to them. | Only the links to heard members count. |
| An idle replica stayed `ready` for half a minute of a stall that only its peers noticed. | Only own work or a silent member ended idleness. | So does an active member whose lane stands still for 1 s. |
| A paused replica recorded that the cluster had stalled. | It could not tell the two apart. | A gap of 2 s in its core thread's publications is named as its own pause, and gets a row. |
| The healthy leader was marked when three of seven paused, and a stopped member's mark had an unrelated reason. | Every view change blamed the leader, and each row had all reasons of its decision. | Silent members are marked. A stall with more than f of them excuses the others for two epochs. A row about a member has only the reasons that name it. |
| A late member that crashed "no longer counts as late". | Its missing votes, less the round trip that means "unreachable", gave zero. | Such reports do not count. |
| `high_latency` "ends" when receipts stop. | No p99 counted as zero. | That row waits for a fast receipt, or a ready replica without pending requests. |
| "Refused 101/s of 24/s received". | Refusals may concern earlier seconds, and queries count as received. | The texts say what is counted. |
| Zero lay on the lowest line of a logarithmic axis; a row from before a restart showed another second; a selection had no way back, and new rows moved the focus; `leaderless` had a leader; a stop had no row. | The page | Each is corrected. |
| The lab's report gave a cut phase the rate over its planned length, and ran log lines together. | The report | The rate covers the seconds that ran, and line ends are kept. |

**Cost.** A faulty member can keep the cluster from idling, as it could by its claims. The idle replica reports the stall about 1 s later than those that notice it.

**Tests.** `test_dashboard_causes.py` and four tests of `test_dashboard_faults.py` in the browser, `idle_replica_reports_a_stall_that_only_its_peers_notice`, three in `activity/tests.rs`, and `rate_of_a_cut_phase_counts_only_the_seconds_that_ran`.
