# B1702, B1703: timers and dates of a cluster without ledger time

**Found by** a model that tested the fix of [K16](k16-wrong-majority-clocks.md) and had not written it. That fix made them ordinary; 0.5.0 has them only while a member is down at the first start.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| B1702 | A member that equivocated before the first request stayed `lane_closed`, and the log grew without a snapshot. | A closure ends by ledger time, which is 0, and kept all replicas active. | Under rules version 6, each block without ledger time shortens closures and bars by the step of the provisional time. That time is not stored as the end, since it may be wrong by any amount. A first fix only let the cluster idle. A member that equivocates again and again keeps it active, as it can by its claims. | `lane_reopens_before_the_first_request`, which was expected to fail before |
| B1703 | The timeline dated events 1970. | It took each block's ledger time. | A block without one is dated by its certificate. | `test_the_timeline_has_current_times_before_the_first_request` |

A model that had not written B1703's fix removed it, and saw that test fail.
