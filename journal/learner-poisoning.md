# Reports that ten liars cannot use

## Problem

The choice of leader is where the learner gains, and it rests on a link matrix of which liars own 255 of 465 links.

## Rules for the links

Five sites, ten liars with the white-box search, 3 s of `force_worst` and then 3 s of `thrash`. Without lies p99 is 227 ms.
The other rules were measured by disabling parts of the chosen one.

| Rule | p99 under `force_worst` | Leader changes after the first |
|---|---|---|
| The worse of two claims | 274 ms | 4 |
| Also drop members with more than f disputes | 274 ms | 4 |
| Also clamp by the triangle inequality | 274 ms | 5 |
| Also keep both bounds, and compare nominee and incumbent across them | 226 ms | 3 |
| The same after the fixes below (chosen) | 226 ms | 1, to an equally good site |

Dropping contradicted members gains nothing against this search, which stays at f disputes. It stops the crude lies (`extreme`,
stale claims) from widening every bound. The clamp alone lowered the falsely predicted latency from 666 to 439 ms but did not stop the move.

Rewards are paired by reporter. A plain median was not built into `learned`; `forest` has one.

## What the search found

- **A median over reporters framed the leader.** The ten members of site a see about 30 ms of delay on the leader's own lane
  (the cause was not established). Ten liars moved the median onto them, and the leader was replaced twice in 6 s. A lane now counts as late only if
  all but f reporters agree, and the leader's own lane is exempt.
- **Vote lags from the previous leader.** `thrash` inflated the links among liars, which moved the leader to site d at no cost. The next
  decision explained old lags with the new leader, took it for a slow voter and drew a successor in site a: 270 ms for two seconds. Two
  wrong guesses came first (remote members judged by upper bounds; errors learned on disputed links). Both were real levers and
  are closed, but neither changed the run. Lags now count from a leader's second epoch.
- **Stretched epochs.** Inflated upper bounds doubled the epoch length. It now follows the lower bounds and the reported latency.

Found by reading: successors were the nearest members, and liars can look 5% nearer, so all ten would have led in turn. They are now drawn
at random. And learning stopped whenever more than f members were contradicted, which noise alone can cause.

## Slow leaders

| Version | Result |
|---|---|
| Lane delay of any tip | An idle cluster raised an alarm, because heartbeats wait up to 100 ms. Only batches with a payload count now |
| One bound of three quorum round trips for rotating leaders, with a back-off memory of 30 s | A leader 80 ms slow under `hotstuff2` was never caught (p99 180 ms). With each leader's own round trip it was, except after a jump to 200 ms. With a memory of 2 s as well: 105 ms |
| Alarms only | A leader that adds 20 ms at a 30 ms round trip, or 60 ms to ten lanes, stays: 117 and 141 ms. `learned` replaces it after two epochs: 78 ms |

That rule had a cost of its own. Ten members that withheld batches made the correct leader wait for acks, which looked like 5.7 ms of
delay. Its successor was one of them and censored: 1,262 ms for the phase's settled p99. With that wait and one reported fetch excused,
the leader stays and p99 is 83 ms (in a run of the last three phases only); the two slow leaders above are still replaced in two epochs.

The second rule is not an alarm because a faulty lane can make any leader look late for that lane. A switch at an epoch's end costs
nothing, whereas an alarm voids the slots in flight.

## What real processes showed, and the simulator did not

One run of `liars.toml` on real processes had p50 rise from 162 to 254 ms under false reports, against 0% in the simulator. There both
ends of a link measured the same round trip. With a mean error of 0.7 ms for each end (`round_trip_noise_us`), it shows two faults.

| Simulator, five sites | p50 / p99 under attack; 134 / 229 ms with true reports |
|---|---|
| Before | 107 / 276. The leader is moved to site a. The dispute rule had no slack: one noisy link between correct members could drop a framed member's claims, or restore those of all ten colluders. |
| A limit of 1.5 f disputes without a cascade, and the least of four measurements | 195 / 236. Colluders agree on long links among themselves, which makes site d look 25 ms better for their own banks. This resembles the real run. |
| Also, a leader is judged by its own links only (chosen) | 173 / 224, as with true reports on that code, which ran `leaderless` |

On one dedicated machine, three runs of 38 s each: the old code was steered in one run, for 1.4 s, so the 57% did not recur there. The
new code moved no leader, and p50 and p99 stayed within 2% above those with true reports.

The search now runs five decisions deep, on a thread of its own. On the core thread it would make each colluder a slow lane too.

## The detailed rules at bcc580e8

[The manual](../docs/learner.md) has the outline. These are the constants and special cases, for 31 members.

| They cannot | Because |
|---|---|
| Force `full` in a burst, or `coded` at night | The load comes from the log. A median of 31 reports lies between the 6th and the 16th correct one. |
| Push a correct lane out, or raise an alarm | Both need a majority |
| Stall `leaderless` again and again | They get about one stall in two minutes for each network, and cannot feign a new one |
| Feign an overload or a residual | Both lie between two correct reports, and their banks' waits enter no correct report |
| Make a worse site look like the best leader's | A disputed link keeps both claims. The leader is judged by the lower ones of its own links, and a candidate by the higher ones. |
| Slow the replayed network | Arms are ranked on the lower claims, and no link counts as longer than the longest that a correct member has |
| Hide a report | Reports travel in lanes, so that would be censorship |

| They can | Cost |
|---|---|
| Prevent a move of the leader, by disputing up to 15 links each | The leader stays until it fails |
| Withhold votes, or serve ten members late, where a quorum without them needs distant members | What their crash would cost |
| Move a correct leader, by delaying their lanes or their acks | One move in 128 epochs, after the first seven |
| Vote or send rounds late | The fast path and `leaderless`: one delay each |
| Move limits and residuals within the spread of the correct reports | Another arm where the scores are that close |
| Send real load, within their lanes' limits | The cluster treats it as load. A load that slows each other protocol as much can keep a slow one that is not speculative (known issue B245). |
| Lead slowly | About half a second for each that is caught. A tenth of the latency and one fetch go unnoticed, and so do stalls for a fortieth of the time. |

`lie_metrics` in the lab attacks with knowledge of the code and the state. The colluders run about 25 combinations of false
claims through six decisions each, on a copy of the learner, and sign the most harmful. That is a local search, so the harm that it
finds is a lower bound. `slow_rounds` behaves until `leaderless` is chosen.
