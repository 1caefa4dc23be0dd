# One agreed retention replaces custody and partial replication

The last commit with custody, local retentions and `partial` replication is f09f054.

## Problem

At 3 to 6 TB a day every member must prune. Each had its own `retention_bytes`, and inferred from its peers' claims what it still owed, through nine queues of duties.
Within the fault bound, three scripts each lost 100 of 100 remittances (K6, B1, B2). With no fault, a bank on a busy host that received over 4 MB/s counted as faulty, and
at n = 4 the margin fell to −1. Each fix had added a claim or a hold. The cause was that nothing agreed said what must exist.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| What deletes | Only age | Bytes: a flood would shorten everyone's retention. |
| The age clock | A step of over 60 s counts as zero. | Counting 60 s of it: one jump would expire a retention of 30 s. |
| A segment's id | Its last header's digest | A Merkle root of its headers: the parent chain already proves them, and needs no state. |
| Segment summaries | Snapshot pages of 4,096 | The chain state's chunk, whose 4 MiB would fill within days |
| Blocks after a snapshot | Each member keeps those after its own. | A replicated limit: an idle cluster takes a snapshot only twice a day. |
| Old blocks | The first watermark is 1, and they age from the upgrade. | Deriving it from what members have pruned, which is a claim again |
| Lost blocks | A quorum replaces a list of exclusions. | Giving up when all peers deny a block, which caused B268 and B289 |
| Repair | By block, with the existing fetchers | Byte ranges of segment files: the open segment needs the other path anyway. |
| An owner that ignores the pin of `full` | Its coded requests do not execute. | Fetching them afterwards (B65), a duty beyond the assigned form |
| A bank's use of the quota | Owners report exact bytes, and readers drop the f largest foreign reports. | Averages by batch: compact forms have no lengths, so a flood of large requests would be charged to the banks with many small ones. |
| The limit | Four times the free quota | An equal share: the largest bank has a quarter of all traffic. |

Spot checks went too. A member that discards its share and lies is one of the f faults, and the scrub finds honest damage.

## What `partial` gave

At the receipt, its only correct copy could be at a member that was no holder. Custody acks and substitutes existed for that case. In return only 13 of 31
members verified a signature, and a request took 610 to 640 bytes of disk instead of 1,150 ([measurements](partial-replication.md)). Simulated at f09f054 with 31 replicas, `zyzzyva`,
a round trip of 50 ms and one seed, p99 was:

| Hardware, rate | `coded` | `partial` |
|---|---|---|
| `standard-frames`, 150,000/s | 424 ms | 926 ms |
| `small-hosts`, 45,000/s | 295 ms | 299 ms |
| `small-hosts`, 63,000/s | 1,073 ms | 338 ms |

So two-core hosts have lost capacity, which `coded` has [only partly made up](batch-bytes.md#when-cpu-time-is-scarce).

## What went wrong

- Without `partial`, the learner changed between `full` and `coded` every two epochs while the CPU was the limit, and so never started a trial. It predicts that coding saves 6% of the
  CPU time, and both modes' samples overwrote each other on one curve. It now remembers the load of an overload for 256 epochs. The trial of `partial` had also hidden one trial of another
  protocol in a lasting overload, which now happens.
- The lab's forged batches were partial ones. Once lanes refused those, the attacks tested nothing, and were rewritten with full batches.
- A lane's quota was checked twice a second, and retries overshot a quota of 2 MB by 17%. It is now checked every 10 ms.
- An idle member repaired 100 damaged remittances between two of its `Progress` messages, so no peer saw the margin fall. A change is now sent at once.

## Measurements

Single runs of four real processes on one saturated machine, with data on tmpfs:

| Run | Result |
|---|---|
| 800 requests of 32 KiB a second under `coded`, cores over 98% busy | The margin stayed 1. |
| A retention of 30 s at 5,000/s, for 180 s | 143 to 156 MB of history. The data directory held 273 to 432 MB, in steps of a 64 MiB log file. Its troughs rose from 273 to 299 MB, which was not traced. |
| A disk wiped in that run | The margin was 1 again within 22 s, and all 900,843 requests were saved. |
| One archive of four, lost with its member's disk after the retention | Nothing had been pruned, and 100 of 100 rows were read. |

## Checks before release 0.5.0

These are single runs of 833da7e5, on tmpfs, on a 32-core machine that was busy with other work.

**Disk use.** `wulan lab run --retention-s 20` ran four replicas for 600 s at 4,000 referenced transfers of 1 KiB a second, with an emulated round trip of 20 ms. All 2,397,685 were saved.
One replica's directory was sampled every 2 s:

| Minute | 2 | 4 | 6 | 8 | 10 |
|---|---|---|---|---|---|
| Without snapshots, MiB | 365 to 444 | 429 to 431 | 432 to 438 | 428 to 430 | 430 to 434 |
| The segments among that, at most | 118 | 111 | 115 | 111 | 113 |
| Snapshots | 30 | 61 | 87 | 114 | 141 |

So history is flat, but the directory is not: snapshots grow by about 60 bytes for each payment, the size of a reference record, and no reference expired in this run.
That may also explain the rising troughs above. A first run was discarded, because a load average of 300 left its generator up to 124 s late.

**Faults on real processes.** `tests/history/test_seeded.py` ran seed 7, with all archives but one in SeaweedFS:

| Members | Policy | Debits and credits read back and proved |
|---|---|---|
| 4 | `learned` | A timeout; 17,796 in a second run |
| 10 | `learned` | 14,886 |
| 4 | `fixed:pbft:coded` | 22,140 |
| 10 | `fixed:pbft:coded` | 34,462 |

In the failed run, an emptied archive had restored blocks 1 to 3,504 of 5,442 when the test's 240 s ended, without an error and with a correct status. The load average was about 300,
and a restore writes its segments of one second one at a time. So it was probably only slow, but the run kept no record of its progress.

**Earlier reproductions.** Of 38 ported scripts of lost history and wrong statuses, 37 passed. One stopped at a precondition under the same load: it reads the margin once, and got 0. It passed when repeated.

**Seeds.** 800,000 to 801,499 passed at 833da7e5, and 801,500 to 802,999 at cbbaa036.

## The detailed rules at bcc580e8

[The manual](../docs/history.md) has the outline. These are the constants and special cases, for 31 members.

### When history is deleted

Execution cuts the chain into *segments*, which each member seals into files. A segment closes after an eighth of the retention, after an hour
(`--max-segment-duration-s`), at about 256 MiB or at 65,536 blocks. A snapshot closes one of 32 MiB or more. A block that changes keys is a segment of its own.

The watermark passes a segment when both of these hold. It never decreases.

1. **The segment has expired.** Its age counts from its closing, on a clock that follows ledger time but skips every step of over 60 s. So neither
   a jump of the clocks nor a long outage of the cluster expires anything.
2. **A quorum has attested to archiving it.** Each replica orders the height up to which its archive has verified copies. That leaves 11 correct archives, and ten liars
   can neither raise the watermark nor hold it back. A rejoin, a key change or an unavailable archive voids the member's attestation until its archive answers again. That of a replica that is down stays, since it counts among the ten faults.

A member deletes the segments below the watermark, but no block after its own latest snapshot. It waits for no peer: a bank that was absent for longer than the retention
restores its history from the archives. An outage of more than ten archives stops pruning at once, until the disks fill.

A member with a full disk refuses requests. It still orders its attestations, a heartbeat every 30 s so that history ages, and its own bank's
proposals about the retention, suspensions, freezes and revocations. If it cannot execute at all, it prunes to the watermark that 11 peers report.

### Quotas

Only age deletes, so a flood could fill the disks. `--quota-bytes` states the history for which each member has space. A bank or a lane
may then use four times what remains free of it, so the largest user is refused first, as `busy`, and the others continue. Its payments resume as history expires.

Each owner reports what its lane has carried for each bank, and the ten largest reports of other lanes may be lies. A bank that exceeds its limit only
with those keeps a 31st of the free space in each lane. So a bank that fails over through all lanes leaves 7% of the quota, and liars restrict a bank only with bytes that their own lanes have carried.
A lane that carries 256 MiB beyond its limit is closed for 30 s at a time. The bytes are an estimate from the batches: leave space for
blocks without requests, snapshots, caches and the reserve.

### Repair and the fault margin

Ten times a second, a replica compares what the ledger requires with what its store has verified. It fetches missing and damaged blocks from any peer, latest first.
It then asks each lane's owner for its missing shards. If the owner is down, lacks the batch or is 2 s late, it decodes the shards of nine others, which takes nine times the bytes.
Shards that yield no remittance yield a proof of that, which it stores instead. Repair runs at the background rate, and pauses when disk space is low.

A member is `missing_history`, and lowers the fault margin, while it lacks a required block or share. Only the shares of blocks that it has executed in the last 15 to 30 s are
exempt, because their commit quorum has them. **At a margin of m, m more disks may be lost.** That holds as of the oldest scrub among the healthy members,
whose age the status shows as `scrub_age_s`: damage is unknown until it is read. A member that hides a loss is one of the ten faults.

An archive may share its member's disk, so the margin covers archives too. A member that has ever attested is also `missing_history` while its archive
is down, has not started or lacks a pruned block. Blocks that were pruned under a waiver, and excluded ones, need no archive.
