# Late lanes under `leaderless`

**Problem.** A round waited for its slowest lane, and the only remedy was a view change. A member that became 150 ms slow raised p99 to 358 ms
at a round trip of 50 ms, against 194 ms under a leader. Ordinary noise used up most of the saved delay.

Figures are p50 / p99 in ms of single phases of 3 or 4 s, on 31 four-core virtual hosts at 3,000 requests/s. A patched build alternated the variants within a run.

## Leaving a lane out

The safety argument lets a replica be handed any cut in view 0, so it may vote for the cut without a late lane. The difficulty is that a quorum must choose the same cut.

| Rule | Calm, 50 ms | A member becomes slow |
|---|---|---|
| No omission | 142 / 178, 139 / 185, 140 / 171, 144 / 190 | 162 / 358 |
| A local timeout, for the rest of a group of 16 rounds | 150 / 326, 143 / 183 | 155 / 216 |
| A quorum names the lane, for each round (chosen) | 148 / 252, 144 / 194, 135 / 186 | 154 / 214 |

The local timeout was almost free in the simulator, where a header reaches all peers within a millisecond. The guess was that real splits would be rare too. But a host that
loses its CPU also pauses within a broadcast, and the votes split about every 5 s. The chosen rule costs one more delay, and cannot split correct members: no fall-back in 45 s without an equivocator.
It is no gain on calm links. Its 252 ms came from a second in which five hosts were late at once.

## Leads

A replay of 1,000 logged rounds compared ways to shorten the wait for the last lane. Times are p50 / p99 in ms from the schedule until the last lane is ready.

| | 200 ms | 50 ms | 5 ms |
|---|---|---|---|
| All lanes | 125 / 178 | 64 / 150 | 23 / 90 |
| Without the worst | 116 / 149 | 44 / 80 | 20 / 69 |
| All, each earlier by its median lag | 113 / 161 | 43 / 118 | 18 / 81 |
| All, each earlier by its p90 lag (chosen) | 110 / 148 | 36 / 84 | 12 / 64 |

Leads by themselves took 362 / 416 to 354 / 383 at 200 ms. With omission, they took 52 / 78 to 49 / 75 at 5 ms. At 50 ms the gain is within the noise. Two versions failed in the simulator. With a lead for distance,
two false reporters of seven raised p99 from 110 to 128 ms, because the sites disagree about a remote lane's lag. A moving average kept the lags of the start-up for seconds.

## Early decisions

A report was due only near the end of an epoch. Shorter epochs would cost 31 reports and a hand-over each, so a quorum's requests now end the epoch instead.
On the hosts, the epoch for a round trip of 200 ms had its first certificate 1.0 to 1.4 s after the jump.

## Not built

| Idea | Why not |
|---|---|
| Under `partial`, vote before the holders' acks, since all n votes include theirs | After a fast commit that nobody reports, a view change cannot tell slow correct holders from faulty ones. It would have to keep a cut that may be invalid. |
| The same without a fast path | Anyone can make a lock of 21 such votes. With 30 it is safe, and saves about 10 ms by estimate. |
| Clear the penalties of holders and optimistic tips after a jump of the round trip | It changed nothing in the simulator, which does not reproduce the 1 to 2 s that a jump costs at 60,000/s on hosts. Not measured there. |
| A fast commit on n − 1 votes | Ten faulty reports could then force a cut whose batches no correct member has |
| Secret-share each header signature with the prepare vote, and reveal the shares with the commit vote | It would save the slow path a delay in every protocol, but signs results before their commit |
