# Equal snapshot heights on unequal disks

## The problem

The next due snapshot replaced an uncertified one, and a member whose job was still running skipped it. With three of four members' jobs
at 3 s and an interval of 2 s, the fast member of 0.6.0 committed none of 18 snapshots, and kept 36 segments against its peers' 7.
With seven members, the slow ones also skipped different heights, so that few snapshots got f + 1 signatures at all.

## Options

| Option | Verdict |
|---|---|
| A snapshot is due only once the previous certificate is ordered | Not built. It needs a new control record and a rules version, and its pace is that of the f + 1 fastest, so slower members still diverge. |
| Each member measures its job, and writes only every 2^k-th snapshot | Not built. The count of due snapshots is in no replicated state, and one long job would suppress many. |
| **Ranks from ledger time** | Chosen. It is local, needs no measurement, and applies to every rules version. |

The rank of a snapshot is the highest bit in which its ledger time differs from that of the previous due one. Every aligned period of 2^r µs has exactly one
snapshot of rank r or more. Of those that become due during a job, a member writes the highest next. So a member with jobs of duration d writes every snapshot whose
2^r is well above d, and the slowest member's high ranks are common to all. A written snapshot waits for signatures until two later ones have at least its rank.

## Result

The same four members each kept two committed snapshots and 7 segments (one run). `member_commits_snapshots_although_its_peers_sign_later_than_the_interval` delays the signatures in the simulator.
The case of seven real members was not run again.

A snapshot that is captured during a job still has that job's pages in memory, and its eviction is ignored. It would have written each page two or three times,
and so slowed the slow members further. It now skips the pages that the store has, and only hashes them again.
