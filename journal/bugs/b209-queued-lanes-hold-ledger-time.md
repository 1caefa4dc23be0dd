# B209: queued lanes hold ledger time back, and other banks' requests are refused

**Found by** a model that tested the core and had not written it.

**Symptom.** One of four members was stopped, and another sent a burst over a narrow uplink. Ledger time fell 4 to 11 s behind, and up to 87% of the other
banks' transfers and freezes were refused as `busy` or `too_early`. Two such bursts had the same effect without any fault.

**Cause.** Ledger time is the median of the lanes' executed timestamps, and a lane's heartbeats queue behind its requests while votes overtake them.
Rules version 3 back-dates the receipts instead. Version 4 refuses a request that is over 2 s ahead of ledger time ([B115](b115-idle-backdating.md)).

**Fix.** In rules version 4, a replica whose lane holds ledger time back sends clock readings, which overtake its batches as votes do. They needed a rule of their own:

| Rule for idle readings | Why it does not suffice | Rule for a lagging lane |
|---|---|---|
| f + 1 must be new | Ten stopped and six queued lanes hold the median of 31 | One counts, while f + 1 lanes are over 0.5 s ahead of it and of ledger time. It is verified at most once in a block. |
| The lane's next batch voids it | The queued batches keep executing | It outlasts them, but raises the lane only to the time of f + 1 lanes |

Raising ledger time to that of f + 1 lanes without readings would let 11 fast clocks move it. Dropping the limit of 2 s would keep the back-dating.

**Cost.** A liar can keep a reading of a clock that was ahead, and use it for up to 60 s after the correction, if f + 1 lanes are ahead then.
Only batches with requests carry readings, so ledger time can still lag while no request arrives. A cluster under rules version 3 keeps the bug.

**Tests.** `queued_lane_beside_a_stopped_member_does_not_hold_ledger_time_back` measured a lag of 5.2 s without the new rule.
`readings_of_queued_lanes_advance_ledger_time_to_that_of_the_other_lanes` covers the rule with 31 lanes.

## With only f current lanes

**Found by** a second model that tested the fix. With one member stopped and two banks in a burst, ledger time lagged by 11 to 15 s, and 46 of 71 transfers of the third bank were refused.

**Cause.** A lane lagged only behind the *executed* timestamps of f + 1 lanes, and one of those was a queued lane.

**Fix.** A replica also sends readings while it lags behind the latest lane, bounded by its own clock. The readings count among the f + 1, up to the timestamp of the batch that carries them.
Each queued batch lowers its lane again, so a carrier repeats all readings together, every 250 ms. Every 500 ms, the simulated lag was 1.56 s, too near the limit of 2 s.

**Cost.** A liar no longer needs f + 1 lanes ahead to use a kept reading. If blocks take over 0.5 s, or in the first 60 s of a stall, one fast or lying clock makes the others send and order readings.
The batches of a queued lane carry only old readings, so ledger time still lags while no current lane has a request.

**Test.** `two_queued_lanes_beside_a_stopped_member_do_not_hold_ledger_time_back` measured a lag of 5.3 s without the fix.
On real processes, two runs had no refusal, and lags of up to 1.2 and 2.2 s.

## After a stall of `leaderless`

**Found by** a third model that tested the fix. With a round trip of 200 ms, the same bursts still got 3 to 7 transfers of the third bank refused, in 4 of 4 runs.

**Cause.** The bursts stall `leaderless` for about 4 s, while its rounds go on. They name the third bank's new batches and the old ones of the queued lanes. No block executes meanwhile,
so no lane lags and nobody sends readings. The rounds then commit with the time from before the stall, and the gateway passed their refusals on.

**Fix.** Outside the rules: the gateway keeps a request that is over 2 s ahead of ledger time but not of a permitted clock. If a block refuses it, it is ordered again,
2 s after the previous time and until it is 10 s old. That covers every cause of a lag. Ordering it again before the refusal was not built, since a lane that is still full would refuse it.

**Cost.** Up to 32 MiB of kept requests. While most clocks are behind, `busy` can come 10 s later.

**Test.** `request_that_is_ahead_of_ledger_time_is_ordered_again_unless_its_clock_is_wrong`.

## The stall

**Cause.** An idle lane's first window is larger than a narrow uplink carries in seconds. Its owner named all of it in a round, or proposed it as the leader,
before the first batch was overdue. With a bare quorum, every later block waited for that upload. So `zyzzyva` stalled too.

**Fix.** An owner names only 64 KiB of uncertified batches, plus twice what its lane has recently certified within the timeout. The rest follows as it is certified.
Simulated at n = 4 and 8 Mbit/s, the longest gap of `leaderless` fell from 1,869 to 444 ms. The runs on real processes were not repeated.

**Cost.** After a step of the load, the owner's own requests can take one more round trip until the bound has grown.

**Test.** `burst_on_narrow_uplinks_does_not_stall_a_bare_quorum`.
