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

## The slowest survivor

In `production-close.toml` at 105,000 a second on hosts, the 21 survivors saved 96,000. Most had 1.3 idle cores of 6, but two lost over two cores to other tenants.
Before the crash those two were behind, and had shed their load. A bare quorum waits for them, so they were no longer behind, and took it back:

| One of them | Before the crash | After |
|---|---|---|
| Terminals' messages a second | 450 | 3,681 |
| Own batches, MB/s | 7.8 | 27.2 |
| Verified signatures a second | 24,626 | 39,135 |

A member cannot see this itself, since its input is as late as its output. So each owner compares its peers' delays in reporting deliveries. If no quorum is fast, it chooses other verifiers
and tells the slow peers, which shed their load after f + 1 such reports. Without the condition on the quorum, members that delayed nobody shed theirs too.

31 processes on 20 cores of a busy machine, at 15,000 a second and 50 ms under `fixed:zyzzyva:coded`. Ten are killed, and from about then four survivors share one core.
Three alternating runs, from 4 to 11 s after the kill. The newer build also has the fixes of B480 and B500, so the gain is not this change's alone.

| | 833da7e5 | 894223a2 |
|---|---|---|
| Saved a second | 11,760; 13,532; 10,577 | 14,375; 14,424; 15,006 |
| p99, ms | 8,520; 3,129; 6,259 | 1,860; 1,638; 1,606 |
| Signatures that a slow member verifies a second | About 3,000 to 10,000 | Under 500 |

The target of 1 s is missed there. The simulator's slow host only pauses, and showed no change: a p99 of 573 ms before and 565 after.

Nor was there a gain on an idle machine at 22,000 a second, with the four on one core from the start.
They were seconds behind before the crash, so both versions stalled for over 4 s until those had caught up, and then had a p99 of 11 s or more. That is 14 impaired members, which shedding cannot help.
One run of each version there failed the lab's check, whose message was not kept. A similar run had failed because its exporting replica was still behind at the end.

The return was not changed. A typical member took 3.3 s for its log, 0.7 s to connect, 2.6 s for 135 MB of chunks, 0.7 s to install them, and 7 s for the blocks since that snapshot.
The one that took 62 s spent 29 s on its log and 21 s on an installation, on a host that had been slow before the crash.
