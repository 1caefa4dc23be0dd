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
