# Which catch-up paths are needed

A design review counted five ways in which a replica gets what it has missed, and custody repair became a sixth. The lane fetcher, the
block download, the snapshot fetch and custody repair each move data that no other path moves. The rest were switched off one at a time,
against the lane, consensus and simulator tests (without `learning::`) and `--replicas 7 --all-liars --seeds 0..300`.

| Switched off | Failing tests | Failing seeds | Slowest request on a stable network | Decision |
|---|---|---|---|---|
| Nothing | 0 | 0 | 1.25 s | |
| The fetch of a checkpoint's ancestors | 0 | 0 | 1.93 s | Removed |
| Consensus `Decided` | 0 | 0 | 1.78 s | Kept |
| Consensus `Fetch` | 3 | 0 | 1.32 s | Kept |
| The lane fetcher's preference for proven and near peers, and for the leader | 0 | 0 | 1.80 s | Kept |

The slowest request is one sample of a diverging run, so it ranks nothing.

## Ancestors

f Byzantine members and one correct replica can certify a block that no correct replica can serve. That [stall](review.md) got two fixes.
The first suffices:

- A replica raises its own checkpoint only when it holds every certificate up to it.
- A correct leader counts a report only if it, or f + 1 reports, reach that checkpoint. So its view decides the withheld slots again.
- A Byzantine leader can start its view above the withheld block. But only a contiguous commit resets the progress timer, so it loses the view.

`leader_that_starts_above_a_withheld_block_is_replaced_and_the_block_is_decided_again` checks the last case. Without the path, 2,000 seeds
at n = 4 and 500 at n = 7 pass. Two messages, a second request table and a second source of cuts for the executor went with it. The upgrade
from rules version 1 now also uses the replica's one downloader.

## What stayed

`Decided` repairs a lost commit in one round trip, before the block has a certificate. No test depends on it. Its gain under loss has not been
measured, and it was [removed later](stale-statements.md).

Peer choice was later [merged](fetch-scheduler.md).

## The detailed rules at bcc580e8

[The manual](../docs/architecture.md) has the outline. These are the constants and special cases, for 31 members.

| Situation | What the replica does |
|---|---|
| Restart | Loads its latest certified snapshot and replays its log |
| Every start | Asks all peers for the latest batch, vote and block that it signed. After 20 answers it follows the cluster. It signs batches and votes only once the other peers have answered or 2 s have passed, and it has executed the highest block that an answer proves. It gives up on a block that fewer than 11 peers claim after 4 s without progress. |
| A peer has not answered after those 2 s | Seals batches, but votes only in epochs that are decided after the first of them has executed. If its lane does not advance, peers order its nonce in theirs, and that block counts instead. It votes at once if fewer than 21 peers vote, or after 2 s without a block. |
| An answer or a fetched block proves a statement that the disk lacks, or the log is damaged | Signs no batch and no vote until a `Rejoin` record with a fresh nonce is ordered. Then it starts a new incarnation of its lane, and votes from the next decided epoch. |
| Behind | Fetches certified metadata of blocks, then the missing batches from all peers at once. Blocks before a key change must also lead to its header. |
| Far behind, or peers have pruned | Fetches the chunks of a snapshot that it does not hold yet, and fills the skipped history in the background. After 3 s without a certificate, it also takes a snapshot of blocks that it has executed. |
| Lacks blocks or shards above the watermark | Fetches or decodes them in the background |

Peers' claims only select whom to ask. Certificates and digests prove every answer. One `FetchScheduler` sends all transfer requests, in turn
to the half of the peers that is expected to answer first. A peer that times out is asked last by every fetch, that of the lanes included.

Transfers get a guaranteed share, and beyond it what payments leave. A replica's load is the recent utilisation of its cores or its
links, whichever is higher, and 100% while its batches queue. Each rate doubles with every 15 points of load below 75%.
Below 75%, the load excludes the part of payload repair, estimated from the bytes of payloads transferred and of batches executed.

| Rate | Guaranteed | At most | Whose load |
|---|---|---|---|
| All responses, shared evenly by the peers that ask | `min_served_bytes_per_s`, 12 MB/s | `served_bytes_per_s` | The server's |
| Fetches of history and of payloads, shared evenly | `min_history_fill_bytes_per_s`, 4 MB/s | `history_fill_bytes_per_s` | The requester's or the median member's, whichever is higher |

A replica that is too far behind to store new batches declines them. Each peer then serves it 1.25 times the bytes of the shares that it declines in addition, so the download
outruns the cluster under any load.

No transfer has a deadline. What a peer delivers in about a third of a second is kept in flight from it, in two to four requests
of 2 KiB to 4 MiB, and a response that comes after its timeout still counts. A peer that refuses for its quota is asked again after 200 ms.
Peers keep a snapshot while its fetcher renews a lease, one for
each member. The fetch pauses the download of blocks for 3 s, and then while it has fewer bytes left than they have.
The blocks after the snapshot are downloaded while it is installed. Replicas that fetch the same snapshot also supply each other.
A fetch gives way to a newer snapshot only when fewer
than 11 peers still hold its own.

Without a marker, an old disk whose lost statements no reachable peer holds looks like an intact one, and a quorum of intact disks must resume without
the other members. So it catches up and then seals batches, and counts among the 10 faults. It repeats a vote only if the quorum needs it.
A later answer with a lost batch or vote still causes a rejoin. For that, a peer retains a member's latest batch and vote in memory
whenever the member falls silent or connects, until the member confirms its answer.

Snapshots cover the ledger, the duplicate table, the references, the lanes' positions, penalties, the state of the history, the commitments
and the learner, and need 11 signatures.
