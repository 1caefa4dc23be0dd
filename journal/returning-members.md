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
The replay reads, decodes and executes each segment in turn; overlapping those is untried.

## What failed

- **One limiter for reads and pacing.** A piece costs a quarter of its chunk to read. That delay made the requester ask for smaller pieces,
  which cost the same, and the fetch stopped. Pacing now counts only the bytes sent.
- **Blocks always wait for an available snapshot.** With many references and a short history, a wiped member took 20.1 s instead of 8.1.

One scheduler for all of a replica's fetches is not built. They share the load estimate, but each still finds a bad peer by itself.
