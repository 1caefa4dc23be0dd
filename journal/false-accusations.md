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

## Seeds that still fail

At a45576a, 13 of 51,772. Only the last row is traced. Each is `--replicas` and the seed.

| Failure | Seeds |
|---|---|
| A correct member is barred after a view change | 4: 76960, 77385, 79137. 7: 51237, 56200, 61644, 69643 |
| A correct member is barred after complaints | 7: 54023 |
| A request does not settle within its bound | 4: 63540, 64030. Two earlier ones each had a member with `wrong_replies`, while blocks kept executing, so we suspect the terminal's failover. |
| A bank's latency stays high | 7: 57088 |
| "Sent a batch before its sync", an error of the checker: a wiped member relays its own old batch, which it has just fetched by catch-up | 4: 57437, 75160 |

Not explained, from earlier commits: with `flood`, seed 28337 at n = 7 and 16a7324 stalls for 4 s. So does seed 2652 at n = 7 and 03b5f60
under `leaderless`, where link suspensions seem to outlast a member's repair.
