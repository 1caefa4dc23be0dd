# Members that return during a burst

## Problem

In `close-outage.toml` on 31 hosts, 9% of the requests were refused when the ten returned, and they voted after 42 s. Each survivor's
egress rose from 75-80 MB/s to 100-120, which is its limit. Logs, and a count of link time by message type in the simulator, showed why.

| Cause | Change |
|---|---|
| Survivors sent live shards to members that were too far behind to store them: by calculation 23 MB/s each | `Progress::declines_batches` pauses coded batches |
| A server sent up to a second of its rate at once, whatever its load | Responses are paced, at a rate that falls with the load |
| Background rates followed only the requester's load, and a returning member has none | They also follow the median member's |
| Each member fetched three snapshots, each with the whole duplicate table at 49 bytes an id | Shared pages, about 36 bytes an id. The member also encodes its own table, and keeps the pages that match |
| After 3 s it fetched the snapshot and the blocks that this skips | Blocks wait while the snapshot has fewer bytes left |
| Metadata older than 4 s came from the disk, in serial requests that each covered 0.2 s | 4,096 blocks are served from memory |
| One chunk was in flight from each peer | Up to four |

A page ends at an id that its fingerprint selects. Row numbers would be simpler, but released snapshots lack them, so replicas that
restored different ones would disagree. Every snapshot still encodes and hashes the whole table; only the writes are saved. In the test,
with 3 of 36 seconds replaced, 2.2 of 5.3 MB are new, balances included.

## Simulator

`close-outage.toml` with `standard-frames.toml`, `fixed:zyzzyva:coded`, `bank_zipf` 0.2, 2,000 terminals and f members killed: 90,000/s at
n = 7, 120,000/s at n = 13. One run each; other changes landed between some rows. Nothing was refused.

| n | `--rate-scale` | Code | p99 on the return, ms | Votes after, s |
|---|---|---|---|---|
| 13 | 0.03 | Before | 1,155 | 55-70 |
| 13 | 0.03 | Final | 373 | 48-52 |
| 7 | 0.03 | First version, with 4 MiB chunks and metadata from the disk | 332 | 42 |
| 7 | 0.03 | The same without the pause of shards | 922 | 46 |
| 7 | 0.03 | The same without pacing | 672 | 8-10 |
| 7 | 0.03 | The same, but blocks never wait beyond 3 s | 330 | 43-44 |
| 7 | 0.03 | With 1 MiB chunks | 332 | 33 |
| 7 | 0.03 | And metadata from memory: final | 334 | 17 |
| 7 | 0.15, shorter warm-up | With 1 MiB chunks | 313 | 6.3-6.9 |
| 7 | 0.15, shorter warm-up | Final | 307 | 5.5-5.9 |

Pacing buys latency with catch-up time. A small rate scale exaggerates that cost: at 0.03 a chunk stands for 33 MiB that one peer must
supply, and fixed read costs count 33 times. Every run, the first too, fails the simulator's last check: 60 s after the load, replica 0
still lacks a payload.

Time until a wiped member votes, at n = 4 and 50 ms, with the download of blocks disabled during the fetch:

| Snapshot | One chunk in flight | Four | The bytes alone |
|---|---|---|---|
| 520 MB, 50 MB/s from each peer | 11.6 s | 4.1 s | 3.5 s |
| 55 MB, 50 Mbit/s | 5.0 s | 3.9 s | 2.9 s |
| 55 MB, 10 Mbit/s | 19.2 s | 19.2 s | 14.6 s |

## Hosts

One run of the first version, together with other changes: the ten voted after 24-27 s, and 8% were refused. The learner chose `partial` for
much of it, whose batches are not paused. One member spent 9.2 s on its own log before its first message, 12.4 s on two snapshots, and 3 s on blocks.

## What failed

- **One limiter for reads and pacing.** A piece costs a quarter of its chunk to read. That delay made the requester ask for smaller pieces,
  which cost the same, and the fetch stopped. Pacing now counts only the bytes sent.
- **Blocks always wait for an available snapshot.** With many references and a short history, a wiped member took 20.1 s instead of 8.1.

## Overlapping the steps

At 150,000/s the duplicate table grows by 5.4 MB/s and compact blocks by 13 MB/s. A member that missed 20 s needs about 100 MB of chunks,
and then the blocks since that snapshot, so each second lost early costs about 1.5 s.

| Change | Gain by itself |
|---|---|
| Other threads read, decode and index the log ahead of its execution | 4.0-5.5 to 2.3-3.6 s for 1.6 million requests on a busy machine |
| Skipped batches are synced in groups, not one by one | Not measured |
| Chunks arrive while the own pages are stored, and blocks while the snapshot installs | With the [scheduler](fetch-scheduler.md): from the installation to the vote, 2.9-5.4 to 1.0-2.0 s in the runs below |
| Members that fetch one snapshot supply each other, and one that declines batches serves at its full rate | Two members took 129 MB from the survivors instead of 164, and 52 MB from each other |

Seven replicas on one otherwise idle 32-core machine, 100,000/s of 512 bytes, two killed for 20 s, alternating runs without the last row:
the slower voted after 14.8, 8.5 and 8.1 s before, and after 8.1, 7.6 and 6.1 s. The machine refused requests in every phase, so these
runs say nothing about the cost to the burst.

On the same 31 hosts, one run each and again without the last row, the last of the ten voted after 26.7 s before and 17.6 s after. It
took one snapshot: 4.8 s of replay, 0.7 s to connect, 4.6 s of chunks, 2.3 s to install and 5.0 s of blocks. The survivors' links set
the last three, while those of the ten were idle.

A later run with the last row and other changes refused nothing, but did not return sooner: the first member voted after 6.2 s and the last
after 19.2 s, so the required 15 s is missed. A typical one took 4.3 s of replay, 4.8 s of chunks, 1 s to install and 6.6 s of blocks.

The first pipeline gave each of four segments a thread and a new buffer. It spent 55% of its CPU time on zeroing new pages, so the readers now
reuse two buffers. Not executing the own log would save about 2.5 s, but by calculation cost 70 MB more of chunks, or 3 s. Fetching during
the replay would hide up to 4 s, and is not built.
