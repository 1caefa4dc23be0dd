# Coded lanes and their view change

**Problem.** Rules 1 to 10 of [the design](coded-replication.md) had to run without a further message delay. With ten of 31 members down every vote is needed,
so a missing shard must be recovered promptly, and a queued one must not cause k-fold downloads. All figures are from single runs. Unless they name the hosts, they are virtual time.

## Departures from the design

| The design | Now | Reason |
|---|---|---|
| A peer with the full form encodes the asker's shard form | The owner keeps the forms that it has sent. Any other full form is sent whole. | No fetch causes an encoding, and the send window recognises a shard that is in flight. |
| Foreign shards are charged to the lane's window | Each source has a buffer of 4 MiB | Forks cannot fill it, and a faulty source displaces only its own shards. |
| Recovery starts after one timeout | That depends on [the owner and the acks](../docs/lanes.md#shards) | See below. |
| The leader always uses all reports | It first tries a quorum | All 31 raised a `NewView` with 30 locks from 106 to 133 KB. |
| A withheld tip waits for the progress timeout | That of a silent owner waits for the slot timeout | The pause under `pbft` fell from 580 to 280 ms at an RTT of 50 ms. |
| A restarted leader with unproposed forced cuts requests the next view | The view times out | One request changes no view. |

Encoding and decoding have two threads of their own, because the short jobs wait for the disk. On the hosts they took 0.04 cores at 150,000/s.

## What failed

- **The owner's batches as the sign of a queue.** A link whose delay jumps by 400 ms delivers none for that time, so the receiver decoded 932 of 1,635 requests. Acks overtake
  the queue, so any message of the owner now counts. The test now has a lane of 5,000/s, and requires no recovery at 150 ms and at most 30% at 400 ms.
- **Weak certification as the sign that a crashed owner's batch is recoverable.** At n = 7, the owner and k − 1 survivors are f + 1.
- **A form as at most the full form.** A shard form with proofs is longer, and its memory size underflowed. The simulator's inconsistent encodings found that.
- **Returning members.** They decoded a shard for every batch of their catch-up, which loaded their links to 340%. Peers now serve shards only until the block is certified.
  Their lanes also fetched the compact forms that catch-up was downloading, with a third of the mean link. Without that, p99 after the return fell from 2,490 to 1,442 ms.
- **Ordinary timeouts with exactly a quorum.** On 31 hosts, ten crashes at 150,000/s were followed by five view changes and 12 s of refusals. The later ones named live lanes, two survivors
  lacked CPU time, and the first f failed views cause no back-off. While only a quorum responds, the timeouts are now four times as long and leaders propose only available tips.
  Fetches also avoid silent ackers, whose links stayed open for 3 s. The simulator had shown at most one view change, so only the hosts can show what this gains.

## Results

Ten of 31 owners crash after their last shards have reached only the leader and a few others, at an RTT of 50 ms and 500/s:

| Survivors with shards | View changes | Pause under `zyzzyva` | Under `leaderless` |
|---|---|---|---|
| 9 = k | 0 | 174 ms | 220 ms |
| 8 | 1 | 284 ms | 374 ms |

Shortened scenarios under `fixed:zyzzyva:coded`, with `standard-frames.toml` at 2 to 3% of the rate, before the rule for exactly a quorum:

| Scenario | p99 |
|---|---|
| `swings.toml` at 50 ms; the jump to 200 ms; the same with 2% loss | 166; 569; 655 ms |
| `close-outage.toml` with equal banks: the burst; ten killed | 266; 483 ms |
| The same with its uneven banks | 1,245; 6,029 ms. The simulated terminals followed no redirects, so the largest bank's link saturated. |

## Tests without each rule

| Removed | Failing tests of `consensus` and `mempool` | Sweep at n = 4 under `fixed:zyzzyva:coded` |
|---|---|---|
| 1: an ack needs the own shard | 3 | Seed 0 |
| 2: only a quorum proves availability | 1 | Not run |
| 3: a forced proposal needs the shard | 1 | None in 60 s |
| 4: recovery | 4 | Seed 18 |
| 5: more than a quorum of reports | 1 | Not run |
| 6: the wait for reports | 1 | Not run |
| 7: forced cuts precede fresh ones | 1 | Not run |
| 9: available tips after a failed view | 1 | None in 400 seeds |
| 10: the lane is reported | 3 | Not run |

## Review

A model that had written none of the code read the formats, the shard recovery, the acks and the view change against the design and the safe-value rule.
It found no way to settle an unsigned or altered transfer, and no two forms of a batch with different requests. It did not read custody's pruning (rules 13 and 14).
Two defects were confirmed by tests that failed before their fixes:

| Defect | Effect | Fix |
|---|---|---|
| The size limit counted plain lengths, but a packed record can be 2 bytes longer, and so can the preamble. | Valid shard forms yielded a form of 1,048,580 bytes, which does not decode. A replica logs that form before it verifies it, and an undecodable record fails its next start. | Each record counts 4 more bytes. |
| Rule 2 made any full form available, but until k members have acked, voters ask only the owner. At n = 31, a voter asked nobody else in 60 s. | An owner that sent the full form to the leader alone could fail a view after the epoch's first, which counts against the leader. | Only an own full form is available. Fetching from the leader would load its link whenever a shard is queued. |

The test of switches to and from `leaderless` had been given 20,000 terminals instead of 28. That was less strict: with one request for each terminal on average,
it no longer saw terminals that stayed at a distant replica (p99 315 ms, limit 221 ms). With the [replica selector](replica-selector.md), 28 terminals pass, and are restored.

## Open

- A faulty owner with more than about 1,000 requests a second can use up the rate limit of early recoveries. If only some members see its tips certified, the others
  then wait four fetch timeouts, which may exceed the censorship timeout. Sampled runs have too little load to show it.
- A batch that fewer than k survivors have stays pending until its owner returns. Its requests settle when they are sent again.
- Memory limits count a request's own length. A faulty terminal may sign version 3 without a remittance. By calculation, its 179 bytes then have a tree of 3 KB,
  so cached trees have a limit of their own. A proof of them takes 0.7 KB more.

## The detailed rules at bcc580e8

[The manual](../docs/lanes.md) has the outline. These are the constants and special cases, for 31 members.

### Replication

Under `full`, every member gets each whole request. Under `coded`, it gets the fields that execution reads (the *compact form*), the signature and one shard of the remittance:
about 300 bytes of a 1 KB transfer. An owner names a terminal by its row in the ledger, if the peer has committed that row.

The signed header fixes a batch's mode and commits to all its forms. So a lane needs no agreement to change its mode in a burst.
A batch stays `full` if coding would save under a tenth, as with short remittances. Executed batches become history.

### Shards

Member i gets *shard form* i, and any k = 9 decode the batch. The terminal has signed the root of the shards, so a member verifies its form alone.
The owner encodes while it syncs, which adds no message delay.

- **A replica acks and votes only with its own shard** or the full form. Execution takes any form.
- **Only a quorum proves that a batch decodes.** A tip is *available* at a replica if it is certified there, or if its uncertified coded batches are that replica's own.

So each commit leaves at least 11 shards at correct members. A replica that lacks its shard asks the owner, and then decodes it from those of f + 1 ackers or of all peers.
That downloads nine times as much, so it starts at once only if the owner is silent or its lane is delayed. Otherwise it waits one fetch timeout, or four for
uncertified batches beyond a quarter of `fetch_bytes_per_s`.

### Which tip the leader proposes

```text
certified    batch ──► acks ──► proposal ──► vote
optimistic   batch ──► proposal ──► vote             the acks travel while the proposal does
```

An optimistic leader proposes what it has acked, up to a round trip beyond the certified tip. If voters lack a batch, the whole cut waits. So a lane that has forked, queues,
or was slow gets only certified tips for a while, which delays nobody else. If fewer than k correct members have an optimistic tip's shards, the view fails.

### Fetching

A replica that needs a batch asks one peer, then three, then f + 1, and accepts it only through a digest. Peers serve executed batches for a few seconds, and at least until
their block is certified. Beyond a second and four round trips of lag, a replica uses catch-up, and beyond two seconds it is sent no coded batches.

On a congested path acks overtake batches, and receivers ask for batches that are only queued. Only the sender can tell, so it keeps a *send window* for each peer, and sends no second copy
of a batch in flight. A peer that reports no arrivals stalls only its own window.
