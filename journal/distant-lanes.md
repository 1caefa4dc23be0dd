# Distant lanes under `leaderless`

With five regions, the worst bank's p99 was 758 ms, against 311 under `zyzzyva` (simulated, n = 31). The learner kept dropping the three most remote lanes as failed.

**Cause.** Only the deadline for naming a lane allowed for its distance. The timer of the fall-back, the fetch of late headers and the blame after a fall-back
all counted from the arrival of a quorum. A lane 70 ms beyond the quorum thus made every round overdue, ended view 0, and was blamed. The suspicion had been the pacing, which was not the cause.

**Fix.** One function gives each lane's extra delay, and all four use it. It is at most 150 ms, since a member can inflate its round trip, and zero for an unresponsive one.

## The start of an epoch

The learner still dropped those lanes, as 45 to 50 ms late: an epoch began when the median lane had executed its decision. The rows below are the worst bank's p99 in ms at 60,000 requests a second.

| Change | Five regions | Outcome |
|---|---|---|
| None | 598 | |
| Excuse a distant lane's first rounds (afe61591) | 352; 287 with early receipts | Not kept: every round still waited for it |
| The old epoch orders until the last lane can start the new one | 594, 289, 399 in three seeds, with early receipts | Kept |
| Wait three times as long | 283, 627, 403 | Not kept |
| Derive the cut that outvotes the own one | 281, 362, 285 | Kept |

The last row was the cause of the scatter. After one omission, the distant members had voted for the other cut and fetched the decided one. They executed a round trip late,
missed the next epoch's first rounds, and were dropped together.

## Narrow uplinks and busy hosts

At 300 Mbit/s, p99 was 4.8 s. Naming only certified tips and stretching the rounds had each failed before, because of a loop: a queue made lanes late, the learner dropped ten,
and the others then carried half as much again. These are p99 of all requests, with one seed each.

| Change | 300 Mbit/s | 150,000 a second |
|---|---|---|
| None | 4,751 | |
| A late lane stays while the others lack capacity, and names a tip at most a round trip beyond its certified one | 1,409 | |
| Also stretch the rounds (not kept) | 1,868 | |
| Instead of that tip, a lane whose uplink has queued names its certified one. Acks became shorter meanwhile, and the rate scale went from 0.01 to 0.02. | 395 | 967 |
| Only: a loaded lane names the tip that its verifiers have | | 848 |
| Only: the timeout follows the lag of f + 1 lanes | | 594 |
| Both | 315 | 635 |

Even with the first fix some lane was late in every round, since any of 31 bursts delays it. The two last rules are both kept: the simulated batches are mostly too small for thin forms,
which make every voter wait for acks.
