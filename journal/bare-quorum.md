# Latency with ten members down

With ten of 31 down, each step waits for the slowest survivor. Leaders then proposed only certified tips, which added two such steps.
Simulated at 150,000 requests a second and a round trip of 50 ms under `zyzzyva:coded`, in ms, with one seed each:

| Tips | `proposal` | `commit` | p50 | p99 |
|---|---|---|---|---|
| Certified | 139 | 188 | 561 | 758 |
| Certified, with early receipts | 117 | 201 | 537 | 696 |
| Optimistic, at most a round trip beyond the certified tip | 38 | 192 | 430 | 598 |
| The same with f + 1 acks (kept; other changes landed before it) | 77 | 176 | 449 | 598 |

Plain optimism had [lost on hosts](consensus-timeouts.md#with-exactly-a-quorum), where the wait moved to the vote. The bound of a round trip follows the slowest member's queue, as a congestion window does.
The third row failed `minimal_quorum_proposes_available_cuts_and_keeps_its_leader_while_a_voter_is_late`: a tip that only the leader has costs a view change. With f + 1 acks a voter decodes it.

With 31 processes on one shared machine at 3,000 a second, alternating f8537312 and 8755bc2d, p50 fell from 309, 330 and 315 ms to 245, 241 and 247, and p99 from 416, 436 and 420 to 342, 340 and 348.
Early receipts gave 35 ms of that, and `proposal` 11.

## What was not the cause

- **The hand-over of epochs.** With epochs of 3 s instead of 0.7, `commit` took 195 ms against 190.
- **A wait for a dead member.** We found none. `commit` is two steps, each with the highest scheduling delay and tick of 21 hosts.
- **A wait for the fast path.** On hosts every epoch raced both paths, and 4 to 10 members were over 10 ms late at any time. In the simulator at 60,000 a second the fast path wins 95% of the slots,
  but `commit` still takes 51 ms, since the slowest of 31 votes is about one delay late. A fast commit no longer waits for the sync of the own commit vote; that gain was not measured.
