# Removing the hop through the leader

**Problem.** Under racing `zyzzyva` a request takes four one-way delays and waits for two timers. One delay and one timer
only bring the batch to a leader. The other five protocols are no faster, so the learner had nothing to choose.

## Where a round lives

| Option | Cost for each round at n = 31 (computed) | Other consequences |
|---|---|---|
| An (epoch, round) field in the batch header | Every lane seals a batch, so each replica logs, acks and keeps 31 | During a hand-over one chain must serve two epochs' rounds |
| A signed consensus message that names the tip (chosen) | 31 headers of about 220 bytes. A replica logs only its own. | One batch serves both epochs. Evidence, the start-up handshake and the consensus tests treat a header as a vote. |
| The same, unsigned | Saves 550 µs of verification (measured) | A fork has no proof, and a withheld header cannot be relayed |

Verifying a round's headers together would about halve those 550 µs, but would move them onto the critical path. It was not built.

Citations name certified tips only. Optimistic ones would save an inactive lane one delay. But a faulty lane could then show its batch
to one correct citer and make that member look late, and inactive lanes are mostly the faulty ones.

## Pacing and hand-over

- Rounds on the wall clock add the skew to every request. Starting a round when the previous one arrives allows one round for each delay.
  The schedule is therefore inferred from arrival times and round trips. With clocks spread over 180 ms, the whole saving remains.
- Members execute a decision at different times, so numbering the next epoch's rounds from that moment would misalign them in every epoch.
  The decision slot's headers name a common round instead.
- Closing on the first lane's flag would let one faulty lane void two delays of rounds in every epoch.

## Results

Simulator, `scenarios/leaderless.toml`, n = 31, p50 / p99 in ms:

| Round trip | `fixed:zyzzyva` | `fixed:leaderless` |
|---|---|---|
| 200 ms | 428 / 447 | 317 / 328 |
| 200 ms, 2% loss | 436 / 541 | 418 / 430 |
| 50 ms | 112 / 120 | 86 / 92 |
| 5 ms | 20 / 26 | 17 / 22 |
| 50 ms, first 3 s with one member 150 ms slow | 142 / 155 | 116 / 305 |
| 50 ms, afterwards | 142 / 155 | 112 / 118 |

With the slow member, p99 by second is 313, 155 and 118: the stall, the fall-back, and the epoch without that lane. Its bank has under 1% of the requests.

On separate hosts the saving at 200 ms is 92 ms at the median and 84 to 96 ms at p99. At 50 ms p99 gains
nothing, and at 5 ms the median is 10 ms worse. The first guess was that the schedules drift apart. A log of 227 rounds at 200 ms
refutes it. Times are in ms after the median member's schedule:

| Event | p50 | p90 | p99 |
|---|---|---|---|
| The latest schedule | 4 | 8 | 11 |
| The last member seals | 5 | 12 | 36 |
| The median lane is ready at a replica | 106 | 111 | 132 |
| The last lane is ready | 125 | 142 | 184 |
| The median vote arrives | 229 | 245 | 282 |
| The last vote arrives | 250 | 280 | 314 |

The last lane costs 18 ms, mostly after it has sealed. In 69% of the cases it was one host, which lost a quarter of its CPU to other tenants. The last vote costs
`zyzzyva` the same. An earlier run at 6,000/s, before lanes were dropped and with the old forwarder, saved only 41 ms at p99.
[Late lanes](late-lanes.md) continues from here.

## What went wrong

| Finding | Cause | Fix |
|---|---|---|
| A correct fall-back leader was barred in 3 of 2,000 seeds | After a fork, header fetches used up the budget that also admits view change reports | Reports have their own budget |
| Every epoch began with 128 empty blocks | An overdue schedule was carried into the next epoch, and the burst kept it overdue | Rounds are made up only as far as f + 1 peers can be |
| A member with links 150 ms slower stayed active at 200 ms: p99 578 against 549 under a leader | The allowance had a margin of 30 ms on top of what a leader costs | The margin is only a floor |
| A slow leader of repeated fall-backs was never replaced | Each epoch restarted the measurement | Repeated fall-backs change the leader |
| Terminals of release 0.1.0 would have rejected every receipt | They decode the header's protocol as one of six | Headers name `zyzzyva` |
| A stall for good at n = 5 | Apparently a ban from before a member's repair lasted for the epoch that needed its vote | Bans end after 5 s |
| A replica that missed a view change never voted again in that epoch | It committed on the others' votes, so it never asked | A commit from an unstarted view triggers the request |

Dropping distant lanes in the learner was tried and removed. It helps only if they carry under 1% of the requests, and the fall-back already names them.

## Deliberate bugs

Each was switched on for view 0 alone. The simulator ran up to 200 seeds at n = 4.

| Bug | Consensus tests | Simulator |
|---|---|---|
| A fast commit on n − 1 votes | Missed; a directed test was added | Caught |
| A vote beats a lock of the same view | Missed; a directed test was added | Caught |
| Reports omit their votes | Caught | Caught |
| A vote is not logged | Caught | Caught |
| A header is not logged | Caught | Caught |
| A vote without the batches | Caught | Caught |
| A second vote for another derived cut | Caught | Not run |
| A fetched cut is adopted on f votes | Caught | Not run |
| Header signatures are not verified | Caught | Not run |

## The detailed rules at bcc580e8

[The manual](../docs/leaderless.md) has the outline. These are the constants and special cases, for 31 members.

### Rounds

In each round, every member seals its requests, and signs, syncs and sends one *header*. The signature is a `Proposal` vote whose slot is the round. A header names:

- **The own tip.** Under load that is the batch of one delay ago, which its verifiers have. While the uplink queues, it is the certified tip. So a slow lane delays only its own requests.
- **Citations:** the certified tip of each lane that is inactive, was omitted in this epoch, or has waited for half of `view_timeout_us`. One correct active lane thus prevents censorship.
- The executed slot, and how long the signer has been ready to close the epoch.

The cut has each lane's highest tip in the headers of the epoch's `active_lanes`. A replica treats it as a fresh proposal.

**Pacing.** Members seal a round at the same real time, every `block_interval_us` or the median tick, without a wall clock. A header left half a round trip before it arrived,
which shows its sender's schedule. Each member drops the f earliest and f latest schedules, and moves halfway to the midpoint of the rest. It seals at once a round that f + 1 others have.
A lane that is usually late seals earlier by its `round_leads_us`.

Rounds pause 16 intervals, or at most 500 ms, after the last request. The request that restarts them takes one delay more.

### Faults

A lane is *ready* once its header is here, its own tip is stored and its citations have f + 1 acks. Its *lag* runs from when a quorum of lanes was ready. It is *late* after the sum of:

- RTT / 4, at least 30 ms; or three times a lag that f + 1 lanes have recently reached, up to 150 ms, since busy hosts are late in turn;
- two syncs and the block interval;
- its distance beyond a quorum, up to 150 ms.

A replica then *names* the lane to all peers, and withholds its vote. If a quorum names it, the cut omits it. If so many vote that no quorum can, or after a further timeout, the cut has it.
So a quorum votes for one cut, which keeps at least f + 1 lanes. A member that has already voted with the lane derives that cut too.

A lane that is omitted for 200 ms has *failed*, which ends the epoch. The learner drops it. It drops a lane that is only late too, unless the
others would then use over 75% of their links. An inactive member forwards its requests.

| An active lane | Response |
|---|---|
| Is late, crashes, or names a missing or invalid batch | Omission of the signer, never of a cited lane |
| Keeps its header from some replicas | They fetch it, or a cut with f + 1 votes |
| Splits the votes | Fall-back |
| Signs two headers for a round | Fall-back at once. The pair is evidence. |
| Cites batches that most replicas must fetch | Fall-back without blame, since the cited lane can cause this too |

**Fall-back.** Once rounds have been slower than a leader for RTT + 100 ms, or a usual timeout expires, replicas request view 1. View v is `zyzzyva` under entry v − 1 of `leader_order`.
That accuses no leader, and ends the epoch. Blocks still name `leaderless`.

### Epochs

Both epochs run during a hand-over. Tips are cumulative, so a request in a void slot is also in the next epoch's cuts.

```text
epoch e       … d   d+1   …   c-1   c (closes)   void
epoch e + 1                         1            2   3 …
                └── d commits and executes ──┘
```

Distant members execute the decision block d later. Its headers show in which round c the last lane will, at most 150 ms after the median one, and all members start the next epoch then.
They allow the whole 150 ms while any lane is inactive. After a leader, each member starts when it executes d. A new leader starts at once.

A cut closes the epoch once every active lane is ready to, or f + 1 have been for an eighth of `overlap`. So faulty lanes cannot close it early, and it orders until it closes.
