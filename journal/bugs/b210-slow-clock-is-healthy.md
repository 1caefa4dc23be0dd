# B210: a clock that can stop payments counts as healthy

**Found by** a model that tested the core and had not written it.

**Symptom.** One of four clocks was 4.5 s slow, and the fault margin was 1. When another member stopped for maintenance, every new transfer was refused as `busy`.

**Cause.** The stopped lane and the slow one are half of the lanes, so the slow clock is the median. Rules version 4 refuses a request that is over 2 s ahead
of ledger time ([B115](b115-idle-backdating.md)), but the limit of 5 s for a member's clock still came from the earlier 10 s.

**Fix.** Under rules version 4, a member is `clock_skewed` from 1.5 s, so the margin forbids that maintenance. An operator who stops a member anyway
sees a margin of −1 and the skewed member. The replicas stay ready then, since they still answer queries and retries.

The alert `WulanMemberClockSkewed` has the same limit, and a case in `deploy/alerts_test.yml` that failed at 2 s.

**Cost.** A clock that is 1.5 to 5 s slow, or [2 s](b241-permitted-clocks-lower-the-margin.md) to 5 s fast, lowers the margin. The manual requires 1 s.

**Tests.** `clock_that_is_two_seconds_slow_uses_up_the_margin` has the plan with which `cluster_without_faults_is_ready_with_its_whole_margin` used to expect
the whole margin. That one now has a clock that is 1 s slow.
With the limit of 5 s put back, the first test failed with a margin of 1.

## With a clock that is 1.1 to 1.5 s slow

Such a member is healthy. While another was stopped, a terminal that is 0.9 s fast got `busy` (25 of 25 requests on real processes).
A limit of 1 s would flag permitted clocks, since a measured offset includes the link's delay and the median's own error. Raising the 2 s would permit more back-dating.

**Fix.** The gateway orders such a request again, as for [B209](b209-queued-lanes-hold-ledger-time.md). All 25 then settled, so that member may count as healthy.

**Cost.** Each of those requests takes 2 s longer.

**Test.** `request_that_is_ahead_of_ledger_time_is_ordered_again_unless_its_clock_is_wrong` replaces the expected failure that demanded the limit of 1 s.

## With a request that reaches two replicas

**Found by** a model that tested the core and had not written it. Both replicas answered `busy`, for 20 of 20 requests.

**Cause.** Each lane's copy is refused. The first refusal deferred the request, and the second ended that wait.
A replica that had deferred the request because another lane held it gave up at the first.

**Fix.** The gateway ignores a block's `Busy` while such a request is deferred. The cost is the same 2 s.

**Test.** `request_that_is_ahead_of_ledger_time_is_ordered_again_if_other_lanes_hold_it`.
