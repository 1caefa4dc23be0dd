# Correct leaders that were barred

## Problem

The simulator checks that no correct member is barred on a stable network, and that no Byzantine leader keeps the latency high.
At e0bf45b, 32 of 100,000 seeds at n = 4 failed one of these checks. None was a fork or a lost request.

## Causes

Each was found by printing, in the trace of a failed seed, which timer or sample made a replica suspect its leader.

| Seeds | Cause | Change |
|---|---|---|
| 17 of the 32, judged from six traces | Each needless fetch delayed a lane's next ones, by up to 80 ms. A Byzantine owner raised that delay at the leader, beyond what a complaint allows for a fetch. | The fetch delay is fixed |
| 4 | After an outage every member had a failure on record. Each leader was then replaced after one epoch, and no term was long enough to detect a slow one. | A leader stays until it fails in its present term |
| 3 | Prime counted the view change, or the wait for an epoch's first proposal, as turnaround time | It starts at the view's first proposal |
| Later sweeps | A leader committed the whole next epoch, and only then withheld the closing cut. It lost that view after the decision block, so no decision saw the failure. | `DecisionInput::deposed_leader` |
| | A leader was blamed for the slots that it took over | The window with its first proposal causes no complaint |
| | Under `hotstuff2` the proposer of the decision block was blamed for its successor's closing cut | That rule holds for stable leaders only |
| | A batch that a Byzantine leader had proposed long ago was in its longest fetch back-off when a correct leader received and proposed it | A new ack ends the back-off |
| | Byzantine members held a correct leader back once, for 100 to 300 ms | A complaint needs two late windows out of four. Windows are 115 ms, not 150, so a slow leader is still accused within 350 ms. |
| | A leader that was held back in the old epoch proposed late in the next, whose timer had run all the while | The timers of view 0 restart at its first proposal |

## Wrong guess

We first blamed the alternation of leaders on a censor that makes its successor look silent. The change left all five runs
identical. Printing each member's standing showed the real cause at once. The rule that more than f silent lanes count as none stayed,
since a unit test shows that a censor could otherwise rank its colluders first.

## Not solved

Byzantine members can keep a correct replica out of a burst of blocks. If it must then take over while it is still catching up, it
loses its view and is barred. That costs one more view change.

| Option | Why not |
|---|---|
| A longer takeover timeout | Ten silent leaders in a row must cost under 3 s |
| A longer timeout for a leader that reports a low height | Each Byzantine leader would report one |
| No bar for a first lost view | Silent leaders would stay at the front of the order, and the check would only see less |

## The last failures

At a45576a, 13 of 51,772 seeds failed. We had attributed most to the unsolved case above without tracing them. None was that case.

| Cause | Evidence | Change |
|---|---|---|
| The simulator kept reporting the queue of a 0.3 Mbit/s phase for many seconds after the cap ended. Replicas then served one batch for each fetch. | Traced in one seed. Six more had such a phase. | The queue ends with the cap |
| A repaired member's links were still suspended when the next member was compromised, which made f + 1 faults | One seed | The stable stage begins after the suspensions |
| A replica only waited for a retried request that was in an equivocating lane's batch, which never committed | One seed | It orders the request itself after 2 s, unless the ledger stalls |
| With syncs of 20 ms, idle lanes counted as queueing. Every replica told its terminals of a delay, so none hedged. | Four seeds | The threshold allows for four syncs |
| A terminal that had used its search budget left a request at a faulty replica for 9.5 s | Three seeds | It hedges after 4 s if later requests were saved, and searches after 1 s if that replica answers nothing |
| A replica that Byzantine members had kept behind read 64 blocks at a time from its peers' disks, at 100 ms a read. The leader lacked its vote meanwhile. | Three seeds | Peers serve the metadata of recent blocks from memory |
| The checker took a wiped member's relay of its own committed batch for a first, unsynced sending | Two seeds | Executed batches are exempt |

Lowering the terminal's limit on overtaking from 8 s to 2 or 4 s was simpler, but raised the duplicates in the test of a 7 s stall to
1,136 and 820. Hedging every request after 4 s caused 2,162 retries in a stall with 10,000 requests.

At c21bedb, 8 of 65,301 seeds failed. Four concerned key changes, and these the rest:

| Cause | Change |
|---|---|
| A replica that was behind asked a Byzantine peer for a block's batches and waited 0.7 s, although its mempool had them meanwhile (two seeds) | A recent block executes as soon as the mempool has its batches |
| The next epoch's leader timed out while the previous epoch still repeated 200 slots of a Byzantine leader | Once a leader has proposed, its timers wait for the previous epoch's end |
| Byzantine collectors let a majority start each epoch late, and those replicas counted their own buffering as the leader's delay | A proposal's delay ends at its arrival |

A sweep at ae43f0a found three more at n = 4. Each change by itself makes its seed pass.

| Seed | Cause | Evidence | Change |
|---|---|---|---|
| 79137 | An error of the model: a crashed process kept sending its egress queue. An invalid forward, queued at 0.97 s under a cap of 0.3 Mbit/s, arrived at 6.87 s, 5.8 s after its sender's repair. The repaired member was suspended for 4 s while another was Byzantine, which made f + 1 faults. | The same run passes if only the two suspensions of that member in the stable stage are left out | A crash drops the sender's egress queue. The trace shows suspensions. |
| 62374 | A lagging replica installed a snapshot that covered the block of a pending request, and never answered that request | Its lane had the request in a batch at 9.30 s, and it skipped from height 378 to the snapshot of 379 at 9.41 s | Installing a snapshot refuses all pending requests as `not_ready` |
| 3101 | Under `hotstuff2`, replicas broadcast late votes only while payload waited, and none waits for a closing epoch. A Byzantine collector withheld a certificate there, and the timeout counted against the correct proposer before it. That member then lost view 0 of the next epoch as deposed. | No vote was broadcast in the 120 ms between the votes and the view change | In a closing epoch, a vote's delay counts from the vote |

Ignoring `hotstuff2` timeouts when deposing a leader looked like the fix for seed 3101. We did not build it: the same
misattribution also causes complaints about the correct leader, and those would have remained.

Dropping the egress queue changes the timing of seed 62374, which then passes without its own fix. So each cause has a directed test
besides its stored plan.
In that of the snapshot, with an outage of 500 ms, the slowest request takes 529 ms instead of 1,032 ms. Its first version had an outage
of 3 s and passed without the fix, because terminals failed over before the snapshot.

## A lost view that the log does not show

A Byzantine leader skipped the slot after the decision block, and committed a closing cut and the whole next epoch above it. Its successor
only filled the gap and repeated those cuts, so every block named the old leader. It lost a view every 430 ms and was never barred.

An emptied slot would prove this view change, but the leader could leave a forced cut there instead. So replicas now complain about a
leader that loses a view three or more epochs after its first loss in the same term.

## Failed leaders that stayed in the rotation

Under `hotstuff2` a quorum rotates. A correct member was once recorded as a slow voter and kept that standing, so it ranked behind two Byzantine
leaders, which took the quorum's last position in turn. Each lost view also raised the timeouts, to 5 s after two minutes. A leader with five
failures now ranks behind slow and silent members. Why that standing and the timeouts did not recover is not traced.

## Seeds that still fail

At 0acb7cf, 2 of 201,026, both at n = 7.

- 28339 is the seed for which a proposal's delay now ends at its arrival. It fails exactly as before, so that diagnosis was wrong or incomplete.
- 74128 has three key thefts at one bank. Blocks execute, but one submission stays open. It is not traced.
