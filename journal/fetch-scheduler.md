# One scheduler for all fetches

## Problem

Six request tables and the lanes' fetcher each found a bad peer by themselves. History and payloads had separate limiters, which idle links
could not exceed. With one request in flight, a slow link idled for a round trip after each response.

## Design

`FetchScheduler` holds every transfer request and one `PeerProgress` for each member. A peer's window follows its delivery rate, and holds
at least two requests. The lanes' fetcher shares the reliability and the rotation. It keeps its own order (ackers, the leader, distance), since
its responses overtake bulk data. Refusals stay separate for each kind of data: a peer that has pruned blocks still has the snapshot.
Handover is still a broadcast, and no catch-up path was removed; [each moves other data](catch-up-paths.md).

Until a wiped member has installed 55 MB, in the simulator at n = 4 and 50 ms:

| Link | One request in flight | Window | The bytes alone |
|---|---|---|---|
| 10 Mbit/s | 19.4 s | 16.0 s | 14.5 s |
| 50 Mbit/s | | 3.3 s | 2.9 s |

## A download must outrun the cluster

Three peers served 50 MB/s together under load, and fully replicated blocks grew by 60 MB/s, so a wiped member never caught up. Meanwhile
they sent it live batches that it discarded. Now a paused peer gets no batch of any form, and each lane's rate is added to its share.
At 2.4 MB/s of blocks and 1 MB/s of spare rate, the test's member votes after 15 s. Without the addition it took 77 s, long after the load had ended.

## What failed

- **Always the peer that is expected to answer first.** A review showed that two near faulty peers that answer at once with one valid item
  get every request. All peers that rank as well as the median now take turns.
- **Pausing fully replicated batches at once.** After an outage of 3 s they still fit the lanes, and a test's p99 rose to 2.4 s, over its limit of 2 s.
- **Pausing only while a lane is full.** The pause flapped, and with it the served rate: 33 s instead of 15.
- **One of the last chunks for each peer.** It shortened the return from 10-13 s to 9-10 s at `--rate-scale` 0.06, where a chunk stands for 14 MB.
  At 0.25 it lengthened it from 4.6 to 6.1 s.
- **Hedges and later blocks from any peer with a free window.** They slowed the last chunks, which each depend on one peer. At n = 13 and
  `--rate-scale` 0.06 the last of four members voted after 12.4 s, against 8.8 before the scheduler. Both now go only to idle peers: 8.6 s.
