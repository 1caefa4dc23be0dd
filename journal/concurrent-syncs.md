# Overlapping the log's syncs

## Problem

Each millisecond of `fsync` added eight to a payment. About six syncs follow each other, and the log is never idle, so each first waits for
the running one: 1.5 syncs on average.

## Design

The log thread still writes every group, in order. If syncs take over 2 ms, it hands each to a pool, and starts the next after a quarter of their
mean duration. A record then takes about 1.13 syncs. Faster disks keep the sync on the log thread, since the handoff costs two context switches.

- Syncs are reported in order. A later one may succeed although an earlier one has failed and lost its pages.
- Each sync has its own open file. Linux reports a failed write once to each, so on a shared one a later sync could take an earlier one's error.
- A rollover, a checkpoint and a stop sync on the log thread, and then wait for the pool.
- The decision uses the time of the sync alone. With the write's, a replica that is short of CPU time would add threads.
- The first pool was rayon's. Its idle threads yield in a loop, which kept one core runnable for each replica. Plain threads take turns instead.

The frames and the recovery are unchanged: any subset of unsynced pages was a torn tail already.

## Measurements

Four replicas on three cores, 300 transfers a second, a round trip of 20 ms, and 50 ms added to every sync by a preloaded library. Its delays
overlap, as on a network volume. One binary, alternating:

| `max_concurrent_syncs` | p50 without; with the delay, ms | Factor |
|---|---|---|
| 1 | 70; 465 | 7.9 |
| 4 | 66; 424 | 7.2 |
| 1 | 91; 500 | 8.2 |
| 4 | 75; 393 | 6.4 |

That is about 1.15 for each of six syncs, so the target of 4 needs fewer syncs in series, and nothing more from the log.
On this machine's virtual disk, two concurrent writers with syncs were no slower than one, and four took up to twice as long as two. Its syncs are below 2 ms, so
the product was not measured on a real slow disk.

## What remains

- Where the latency lies in the direct write and not in the flush, this gains nothing. Concurrent writes need groups that end at page boundaries,
  which costs 2 KB of padding for each.
- A volume that limits IOPS serves concurrent syncs in turn, and a record then takes up to 4.5 syncs instead of 1.5. The spacing of 2 ms bounds the
  added operations, and the setting turns them off. The log does not detect such a volume.
- The simulator has one sync in flight, so only the storage tests cover the overlap.
