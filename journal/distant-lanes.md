# Distant lanes under `leaderless`

With five regions, the worst bank's p99 was 758 ms, against 311 under `zyzzyva` (simulated, n = 31). The learner kept dropping the three most remote lanes as failed.

**Cause.** Only the deadline for naming a lane allowed for its distance. The timer of the fall-back, the fetch of late headers and the blame after a fall-back
all counted from the arrival of a quorum. A lane 70 ms beyond the quorum thus made every round overdue, ended view 0, and was blamed. The suspicion had been the pacing, which was not the cause.

**Fix.** One function gives each lane's extra delay, and all four use it. It is at most 150 ms, since a member can inflate its round trip, and zero for an unresponsive one.

**What remains.** The p99 of all requests fell from 469 to 328 ms, but the worst bank's only to 664 (one seed, with early receipts). The learner still drops the three lanes, now as 45 to 50 ms late.
They execute each decision later, which probably makes their first rounds of every epoch late.

On uplinks of 300 Mbit/s, p99 stays above 3 s. Naming only certified tips while lanes queue gave 3.2 s, and also stretching the rounds 4.0 s, against 4.3. Neither was kept.
