# The archive as a process

## Problem

Up to f09f054 the archive was a mutable directory inside the replica. It caused 25 recorded bugs: pruning, health and reads all waited
for a volume that could hang, vanish or return as an older copy. It had no index, and a bank that was absent beyond the others' retention
lost its remittances (K6). f09f054 is the last commit of that design.

## Decisions

**Readers ask the replica, which reads byte ranges from the archive process.** The first idea was a second query server in the archive
process. It would need the ledger's table of enrolled keys, a second address for each member in every terminal, and a second failover
rule. With byte ranges, permissions, proofs and failover exist once. The price is that archived heights need a running replica, and that
a hung archive blocks a read thread once for 3 s.

**Archives reach each other through the client port.** Shared S3 credentials would let one bank read or bill another's bucket, and do not
work for directories. A port of its own needs an address in the ledger and 31 firewall changes. The links between replicas would put bulk
transfers into the state machine.

**One path builds every segment, block by block.** Copying the sealed files is cheaper, but needs a second path for repairs, and uploads
local damage. The remittance file needs every batch decoded anyway. A test checks that restored and repaired files equal the uploaded ones.

**Segment bounds are not trusted, and need not be.** The ledger forgets pruned segments, and agreement of f + 1 archives would prevent a
restore from a single one. Readers find segments by height, so any bounds work. The most common answer is used.

**Remittances do not delay the attestation.** They are decoded from other archives if the cache lacks them, so waiting would let a slow
payee hold back pruning. The status reports them separately.

**An inventory, checked by listing.** At 20,000 segments a day, neither reading nor listing everything at each start is possible before
the first attestation. A record alone would attest files that an interrupted copy lacks. So recorded heights count once their names
have been listed, latest first.

**No credentials from the environment.** Without explicit ones, `object_store` asks the instance metadata address, and a typing error
would become a timeout. Instance roles can be added as a setting.

## Wrong guesses

- A peer that listed a segment at every height cost three listings of the own archive for each claim. One test took 12.6 s. The
  search now skips to the next block with a valid certificate, and all 14 tests took 0.5 s.
- A copy of an absent object was expected to fail with 404. SeaweedFS answers 400, so a kill between two files of a segment blocked its repair,
  and with it pruning. All three long seeded runs stalled on that, and the short run had missed it. Nothing was pruned early.
- An inconsistent request was expected to yield a proof. Shards that exclude the corrupt one yield the request itself.
- A disk without a free byte was expected to stay full at a start. Deleting the recycled log files freed 11 MB.
- Network namespaces were expected to separate two SeaweedFS servers on the same ports. They shared sockets in `/tmp`, and objects were
  unreadable. The script now takes a lock for its ports.

## Figures

998,429 transfers of 1 KiB with references, `coded`, n = 4, 25 segments, 1.1 GB in one archive, on tmpfs. Each is one run, on a machine with a
load average of 40 to 78 on 32 cores, so the CPU times are the more reliable.

| Step | Wall time, s | CPU time, s |
|---|---|---|
| Upload and read-back, directory; SeaweedFS | 6.0; 8.8 | 10.6; 10.2 |
| Scrub | 3.8 | 3.6 |
| Restore of the largest bank (1.5 GB) from three archives at 25 MB/s each | 46 | 24.6 |
| `audit`, 1 thread; 8 threads | 10.8; 2.6 | 10.7; 13.2 |
| `find-payment` in the data directory | 0.36 | 0.37 |

So the upload would take 1.6 cores at 150,000 transfers a second. A restore reads from one peer at a time, and its peak memory was 284 MB.
Concurrent peers are the obvious next gain. Nothing was measured at n = 31, or against a remote S3 service.

## The audit test that failed on a busy machine

`audit_replays_the_retained_decisions_of_a_pruned_history` damaged all chain states and expected exit code 6, but got 5. Six copies of its
steps on one core reproduced that four times. The audit read a state only while its replay had none. On a busy machine, snapshots are many blocks apart,
so the older of the two stored snapshots preceded the first retained state: in one run, blocks up to 86 were pruned, the snapshots were at 151 and 256,
and the states at 10 and 256. The replay resumed at 151 and read no damaged file. The test's assumption was racy, and the audit was wrong too, since a later
audit needs those files. It now verifies every state, and the test damages each one alone.
