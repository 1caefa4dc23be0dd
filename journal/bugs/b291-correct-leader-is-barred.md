# B291: a correct leader is barred as slow on a stable network

**Found by** a sweep of the simulator: seed 1504005629 with `--replicas 4`, at 1ac8409. Its plan fails at 0341eb4 too.

**Symptom.** After jitter, delayed batches, a wiped disk and a compromised leader, correct member 3 is barred for `SlowForMajority` once the network is stable.

**Cause**, traced in seed 300281 at e99b4fea, which has the same symptom. The first seed was not traced.

1. Two members had measured a round trip of 300 ms to a lane that was now down. They waited that much longer before naming it late, but the timer of the fall-back
   allowed for no distance. So view 0 of every `leaderless` epoch stalled for 180 ms.
2. The leader of each fall-back had also led the previous epoch, so the monitor took the stall for a part of its term. A few such epochs drew a majority of complaints.

**Fix.** A fall-back ends the term. An unresponsive lane gets no time for its distance, and all timers of a round [allow for the same distances](../distant-lanes.md).

**Tests.** `leader_of_a_fallback_is_not_charged_for_the_view_before` drew three complaints without the fix. `crashed_distant_lane_is_omitted_without_a_fallback` has the first cause.
The first seed's plan still runs, as `replaced_plans/correct-leader-is-barred.json`.
