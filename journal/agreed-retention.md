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

So two-core hosts have lost capacity, which `coded` has yet to make up.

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
