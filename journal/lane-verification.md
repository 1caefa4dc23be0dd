# Who verifies a batch, and how acks travel

[Partial replication](partial-replication.md) has replaced these policies. All figures come from the mempool's test harness: virtual time, an idealized consensus, 5 ms batches, 10 ms blocks, and
1 ms each for a sync and a verification.

## Problem

A client signature costs 6 to 8 µs. At 60,000 requests/s, 30 verifiers for each request need 11 to 14 cores, which
matters when 31 replicas share one machine. f + 1 acks already prove a batch valid.

## Options

n = 31, 60,000/s, a quarter at one bank, optimistic tips (`cargo bench -p wulan-mempool`):

| Policy | Verifiers a request | p99 at 6 / 50 / 200 ms round trip |
|---|---|---|
| `all` | 30 | 31 / 141 / 516 ms |
| `assigned`, on a saturated CPU (8 ms acks) | 12.6 | 40 / 148 / 524 ms |

The 7 to 9 ms are the ack interval, which `assigned` puts on the critical path. So the default is `adaptive`: pay them only
when the CPU is saturated. The owner names its verifiers in its ack messages, because only it knows which peers are near
it and ack its lane. A lying owner that names nobody delays only until a vote waits.

Not built: switching a lane to `all` after a fallback. Under overload late acks cause fallbacks, and more verification
would make them later still.

## A wrong guess: the leader's own lane

The first version measured 13.5 verifiers, not 12.6. I blamed the wait before a voter verifies by itself, and raising it
by half did not fix it. The cause was the leader's own newest batch: it was proposed as soon as it was synced, so it reached
the voters together with the proposal, one delay ahead of its acks. Every voter verified it, and every block waited for
that. The leader now proposes its own batches only when they are as old as the other lanes' tips. By itself, at 50 ms
and 6,200/s, that takes p99 from 126 to 116 ms with `assigned`, and from 112 to 110 ms with `all`.

## Acks name every batch

Naming only the newest batch of a lane would shrink the messages. But a replica cannot link acks for batches that it
lacks, so an owner that makes each peer ack a different position keeps the withheld batches below f + 1 there, while they
are certified elsewhere. That would start censorship timers against a correct leader. So each batch is named once: 6,650
acks a second from each replica at 5 ms batches, whatever the load. Handling them is the largest item of a turn (18% of
the benchmark's samples, mostly cache misses), so a longer batch interval is the way to cut it.

## The detailed rules at bcc580e8

[The manual](../docs/lanes.md) has the outline. These are the constants and special cases, for 31 members.

### The life of a batch

| State | Meaning | What it proves |
|---|---|---|
| Sealed | The owner has signed, synced and sent it. That is its ack. | |
| Acked | A replica has synced it and its unexecuted ancestors, and has verified them or seen them weakly certified. | |
| Weakly certified | 11 acks, or a correct replica's vote for a cut that covers it | A correct replica has verified and stored it. |
| Certified | 21 acks | 11 correct replicas store it, so all can get it. |

An owner seals one batch in each interval of the learner, and at once under light load. Empty *heartbeats* advance ledger time.

- A batch with an invalid signature is never acked, nor are its descendants.
- A replica votes only for tips that it has acked, so a correct replica stores every committed batch.
- Execution follows the hash chain from the committed tip, and an ack never counts for another fork. Two headers at one position close the lane for a time.
- An ack counts only as long as the key and the disk behind it.

Acks are unsigned, go to all, and are repeated. Most are *tags* of 11 bytes: a lane, a position and a hash of the digest under a key that is new in each message.
The leader gets digests, and so does a member that cannot resolve the tags of f + 1 ackers.

### Verifiers

CPU time is *scarce* at a replica whose cores are over 40% busy while the cluster is: it carries over a ninth of its rate limits, or ticks or queues lengthen its intervals.
It is also scarce, for five minutes, at any load at which the replica's verifications have queued.

Only f + 3 members then verify a lane at once, and a leader with spare capacity. The others ack once the batch is weakly certified, and verify it themselves if that is
about a round trip late. An optimistic leader's votes hardly wait, since those acks travel with its proposal. Certification takes one more message delay.

While CPU time is scarce or its links are 60% full, an owner also gives the signatures only to those verifiers, and replaces any that are late. The others get a *thin* form,
with one shard of the signatures, and fetch them if they must verify. Any 9 forms decode them, so they survive as remittances do.
