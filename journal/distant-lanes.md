# Distant lanes under `leaderless`

With five regions, the worst bank's p99 was 758 ms, against 311 under `zyzzyva` (simulated, n = 31). The learner kept dropping the three most remote lanes as failed.

**Cause.** Only the deadline for naming a lane allowed for its distance. The timer of the fall-back, the fetch of late headers and the blame after a fall-back
all counted from the arrival of a quorum. A lane 70 ms beyond the quorum thus made every round overdue, ended view 0, and was blamed. The suspicion had been the pacing, which was not the cause.

**Fix.** One function gives each lane's extra delay, and all four use it. It is at most 150 ms, since a member can inflate its round trip, and zero for an unresponsive one.
