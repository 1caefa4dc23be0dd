# An idle cluster

**Problem.** Without load, 31 replicas made 310 heartbeats, 10 blocks and 2 epochs a second, and a snapshot every 15 s. An almost
idle replica used 0.8 cores, and would write 8 TB a year. The target was 0.2 cores and 200 GB, which is 6 KB/s.

One round of heartbeats with its votes, block and certificate is about 14 KB (computed), and an epoch's reports are three times
that. The obstacle is ledger time: it is the median of the lanes' timestamps, and a request more than 10 s ahead of it is refused.

| Option | Verdict |
|---|---|
| Heartbeats every 4 s | Receipts are back-dated by up to 4 s, and the log's rewritten pages alone exceed the target |
| A request wakes all lanes, and the leader waits for them | The first request takes one more delay |
| A batch's own timestamp may advance ledger time a little | One faulty member can then keep it ahead |
| Signed clock readings that nobody stores, until a batch with a request carries them | Chosen: 2.5 KB, no delay |

A reading names the timestamp of its signer's newest executed batch. Without that, readings from a wrong jump of the clocks
could be replayed when the true time comes near them. A set counts only with f + 1 new readings, so faulty members alone can
neither make replicas verify nor mark time as idle.

## What else had to stop

- **Reports** are payload, so they caused blocks, which advanced ledger time, which ended the epoch, which caused reports.
- **Epochs and snapshots** count an idle step of ledger time as 10 ms. Zero would let a trickle of requests go without a snapshot.
- **The progress timer** runs only while a certified tip waits. A tip that is merely held is not enough: its owner could show it
  to one correct voter, whose view request f faulty members would then complete.

Sealing heartbeats only on demand would need no mode. But rejoins, lane closures, payload custody, rule changes and the health
checks all rely on time passing. So a replica is idle only after 20 s without any of those, and each of them ends it.

## Result

31 processes on one busy 32-core machine, ext4, an emulated round trip of 5 ms, 30 s from `/proc`, one run each. Written bytes
include the pages that each sync rewrites.

| | Cores | Written in a year |
|---|---|---|
| Heartbeats every 30 s | 0.11 | 51 GB |
| `Progress` every 600 ms instead of 50 | 0.08 | 76 GB |

The written bytes probably differ by whether a round of heartbeats takes one block or two. The goals of 0.05 cores and 20 GB are missed.
The links use 0.055 cores, for keep-alives every 100 ms and their emulated delay.

## A trickle under partial replication

Any outstanding custody ack counted as activity, so one request in 20 s prevented idleness. Now only an ack that is 3 s late does. Seven local replicas,
one request a second, one run each on a busy machine:

| | Idle samples of 30 | Blocks a second | Written in a year |
|---|---|---|---|
| Before | 0 | 18.9 | 2,254 GB |
| Only late acks count | 30 | 10.5 | 893 GB |
| An ack follows its block at once, not each member's own timer | 30 | 5.9 | 572 GB |

## Costs

- A stall of an idle cluster is reported after 5 s instead of 3. A fault that leaves all members audible shows at the next heartbeat.
- An outage of over 30 s can count as a jump of the clocks if it begins just before a heartbeat.
- A failed leader of an idle cluster is noticed up to 550 ms later.

## Wrong guesses

- Proposing as soon as every lane had a heartbeat, to make ledger time fresher. The extra commits lowered the timeouts' back-off
  too fast, and views changed in 18 of 23 epochs of its test.
- Adding the readings just before the mempool seals. `leaderless` seals earlier in the poll, and its first request was refused.
