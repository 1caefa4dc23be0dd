# The log's write path

## Problem

Four or five syncs lie on every request's critical path, at 60 to 250 MB/s. On one machine, 31
replicas share tmpfs, and storage should cost about 1 µs of CPU per request.

## How a segment is written

The first comparison ran `examples/benchmark.rs` once for each variant, three times over. It was
useless: the machine's load average went from 14 to 65, and the p50 of one variant ranged from 1.1
to 5.0 ms. The second interleaved the variants write by write, so that all saw the same noise:
64 KiB and `fdatasync`, 500 times, ext4 in a virtual machine, three runs.

| File | Write | p50, ms | CPU, µs |
|---|---|---|---|
| Growing | buffered | 1.63, 1.10, 1.12 | 527, 486, 528 |
| Growing | direct | 0.97, 0.72, 0.93 | 313, 273, 366 |
| `fallocate` | buffered | 1.28, 0.82, 1.00 | 413, 356, 510 |
| `fallocate` | direct | 0.92, 0.66, 0.69 | 246, 252, 252 |
| Recycled | buffered | 0.83, 0.57, 0.64 | 253, 238, 267 |
| Recycled | direct | 0.84, 0.59, 0.62 | 231, 226, 238 |

Each by itself, against a growing buffered file: `O_DIRECT` saves 17 to 40% of the p50, `fallocate`
11 to 25%, and recycling 43 to 49%. On a recycled file `O_DIRECT` adds nothing. The p90 was 4 ms in
every row, probably the scheduler's time slice on the busy machine.

Choice: `fallocate` and `O_DIRECT`, and recycling whenever there is a retention. `O_DIRECT` also keeps
5 TB a day out of the page cache. It costs one copy into an aligned buffer, a rewrite of the last
partial page, and cold reads of recent blocks. `direct_io = false` uses `pwritev` on the batches' own
buffers; tmpfs always does. Filling new segments with zeros would make them as fast as recycled ones,
but doubles the bytes written, which a 200 MB/s disk cannot afford; it was not built. The spare
segment is created when the active one is half full, so an idle test cluster allocates nothing.

## CPU per request

Measured from the scheduler's statistics of the storage threads, in ns.

| Run | Log | Allocate | Index | Prune | Total |
|---|---|---|---|---|---|
| tmpfs, 60,000/s, retention, three runs | 1,057 to 1,406 | 176 to 194 | 128 to 140 | 31 to 37 | 1,411 to 1,755 |
| tmpfs, 252,000/s, retention | 561 | 160 | 104 | 11 | 836 |
| tmpfs, 252,000/s, no retention (load average above 100) | 1,529 | 2,243 | 162 | | 3,934 |
| ext4, 60,000/s | 4,060 | 44 | 119 | | 4,223 |
| ext4, 150,000/s | 1,118 | 23 | 187 | | 1,328 |

The 1 µs goal is met at 252,000/s and missed at 60,000/s, where 1,000 wake-ups a second are spread
over fewer requests. The profile is flat: the CRC and the kernel's copy lead, with equal shares. On
ext4 the cost is per sync, so it falls as groups grow.

Two small changes, timed together against the previous build in three simultaneous pairs, took the log
thread from 1,132, 1,227 and 1,546 ns to 1,077, 1,057 and 1,406: `std::sync::mpsc` instead of a
crossbeam channel, which spins and yields before it parks, and one search for forks per lane instead
of one per batch. They were not timed separately.

## Wrong guesses

- Writing a lone certificate at once, without a sync, seemed free. With `O_DIRECT` that write blocks
  the next vote, so a certificate now stays in memory until the next group.
- Closing the lock file seemed to release the lock. A child between `fork` and `exec` shares it, which
  made three tests fail when others started processes. `Storage` now unlocks explicitly.

## The whole benchmark at 494e4d5

```sh
cargo run --release -p wulan-storage --example benchmark -- --directory /dev/shm --rate 252000 --retention-bytes 500000000
```

It appends 3,000 batches, 100 blocks and 300 votes a second, open-loop, with a 16 MiB snapshot every
3 s, then times queries and recovery. These figures are from a 32-core virtual machine that was
busy with other work, so the tails are upper bounds.

| Measurement | Result |
|---|---|
| CPU for each request, index included, tmpfs with retention | 1.4 to 1.8 µs at 60,000/s, 0.8 to 1.1 µs at 252,000/s |
| The same on ext4 | 4.2 µs at 60,000/s, 1.3 µs at 150,000/s |
| From due to durable on ext4 at 60,000/s | p50 0.9 ms, p99 7.3 ms |
| Lookup with 10,000,000 transfers stored (tmpfs) | p99 1.5 ms |
| Page of up to 1,000 rows, same history | at most 24 ms |
| Page from ext4 with 1,500,000 transfers stored, not cached at first | at most 29 ms |
