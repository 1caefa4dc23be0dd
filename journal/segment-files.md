# History in segment files

## Problem

Until f09f054 the log was the history. Slot files pointed into it, and three more kinds of file held what arrived late: fills, payloads and
skipped batches. An archive inside the replica copied all of them. Each kind had its own handling of damage, four places defined "complete",
and the manifest had 34 fields and no bound on its size. `Store` had 41 methods, and a read returned `None` for pruned, missing and damaged
data alike, so callers guessed the cause from side channels. 49 recorded bugs lay in the archive and in the handling of damage.

## Design

A closed range of blocks is copied into two immutable files. One type, the catalog, knows where the copies of a height are and what is wrong
with each. One function merges copies, and one verifies files. The catalog is rebuilt from file names at each start, so no stored list can
disagree with the disk.

## Options

**Where do blocks wait for their segment?** The first plan left the open segment in the log. But a segment may stay open for an hour, so
recovery would have read an hour of log, or needed the slot files again. And a member that installs a snapshot lacks the start of the open
segment, which no file of a peer holds yet. Closing a segment at every snapshot solves both, but makes 5,760 segments a day at any load.
Fragments solve both with the format that exists anyway. Their price is a third write for the open part of a segment at each snapshot. That is
every block at a low load, where it costs nothing, and on average half a segment in each snapshot interval at a high one.

**Repair by byte range or by block?** The `.blocks` files are equal everywhere, so copying ranges looked natural. But a share must be rebuilt
batch by batch in any case, and the open segment has no file to copy. With fragments, repair by block covers all cases, and needs no new message.

**Checksums in frames or in references?** Frames can be found without a table, so a truncated file keeps its first blocks. Checksums in the
references also detect misplaced bytes, and need no scan on an object store. We chose those. A lost footer therefore costs a whole segment,
which is at most 256 MiB to fetch.

**The index** maps a 32-bit hash to blocks, not to entries: a proof needs the whole block anyway. Its seed is fixed, since the file must be the
same everywhere. Someone who forges collisions with an account gains no more than by paying that account.

**The scrub checks only checksums.** Decoding a batch hashes every request. At a period equal to the retention, the scrub reads as fast as the
ledger writes, so that would double the hashing. The archive and the audit verify contents. Sealing copies batches undecoded for the same reason.

**The cache of remittances** is not a third immutable file in the data directory. Its contents arrive after their blocks, for as long as a
payee is behind, and each arrival would rewrite the file. It is an append-only file without syncs. The archive writes the immutable form.

**A disk without a free byte** could keep voting if it dropped history, but it has acknowledged those shards. It could wait inside the failed
write, but its core thread would soon block on the log's queue, and never learn a higher watermark. So it restarts into the state that a start
without space already had.

## The cost of writing twice

`examples/benchmark.rs`, 10 s, requests of 1 KiB under full replication, ext4 in a virtual machine. The two versions ran alternately, three
times each. Other work kept the 32 cores at a load average of 23 to 47, so the latencies are noisy.

| | f09f054 | Segments |
|---|---|---|
| p99 from due to durable at 60,000/s, ms | 8.6, 7.2, 1.0 | 7.9, 9.6, 3.7 |
| The same at 150,000/s | 8.1, 6.2, 2.2 | 8.3, 4.0, 5.2 |
| CPU time of the storage threads for a request at 150,000/s, µs | 1.4 to 1.5 | 2.7, of which sealing 1.3 |
| Lookup by id at 150,000/s: p50; p99, ms | 1.6; 3 to 5 | 0.3; 20 to 33 |
| Page of a rare account at 150,000/s: p50, ms | 0.9 to 1.9 | 0.12 to 0.26 |

In the quietest pair at each rate, sealing added 3 ms to the log's p99; in the others, noise hid it. The CPU figure omits the fragments that
snapshots write. This disk sustained the 330 MB/s that 150,000/s now need. One of 200 MB/s would not, except with the smaller shares of `coded`.
The lookup's tail probably rose because the first search of logged blocks computes their keys.

With 20,000 segments on tmpfs, a test build opened the directory in 0.18 s, and had read all footers after 1.3 s.

## Wrong guesses

- Known damage seemed safe in memory, since the scrub finds it again. But a restart would show a healthy member with a young scrub age. Hence the `.damaged` file.
- A file's existence seemed to prove that old blocks were converted. A crash between the two renames leaves half a pair, which would have released the only copy.
- Reading 4 MiB ahead would have turned one unreadable sector into 4 MiB of damaged blocks. A failed large read is now repeated for the item alone.

## What was given up

A hole in a file no longer has a quick check. Holes came from appends after a truncation, and nothing appends to a segment. The scrub finds one.
A start lists the names of all segments and keeps them in memory, so both now grow with the retained history.

## Streaming the open segment

Sealing read each frame back from the log, and decoded and encoded each block, in one burst at the same moment on all members. The log now passes its frames to the
sealer in memory, which appends them every 100 ms. Any irregularity, such as a missing share, abandons the unfinished files, and the merge does the work as before.
The scrub reads no unfinished file, so a new pass abandons them too.

Four replicas at 50,000 transfers of 400 bytes a second, `coded`, on tmpfs and a busy machine, one run each, for each transfer and replica:

| | Before | Streamed, with a radix sort of the index |
|---|---|---|
| Sealing thread, µs | 1.01 | 0.80 |
| Log thread, µs | 0.84 (1.05 in an earlier run) | 1.00 |
| Bytes read; read calls, of the whole process | 546; 0.051 | 130; 0.012 |
| Bytes written | 1,182 | 1,205 |

So the reads are gone, but the gain in CPU time is within the noise, and far from the floor of 0.1 µs. Both profiles are flat: copies, checksums, the sort, page allocation
in tmpfs, and cache misses on the entries. History is still written twice. Writing it once would make the log the history again, with the problems above.

The pool of recycled log files kept its highest size for good. It now halves whenever a snapshot interval has not needed it.

## The detailed rules at bcc580e8

[The manual](../docs/storage.md) has the outline. These are the constants and special cases, for 31 members.

### Segments

A background thread appends certified blocks to the two files of the open segment. When that closes, it *seals* them with a sync and a
rename. They never change; a repair replaces them.

A *fragment* is such a pair of files for any run of blocks: those from peers, and those of the open segment that a snapshot removes from the log.
Sealing then merges all copies, and keeps the most complete form of each batch. It waits 5 s for a missing shard, and is repeated when that arrives.

A file is a sequence of items, a table of heights, and a footer. Each reference to bytes has their offset, length and XXH3 checksum, so a read
also detects misplaced bytes. The footer names the cluster, the heights and the digest of the last header, which proves all the rest.
`.blocks` files are equal at all members. `crates/storage/src/history/segment/format.rs` defines the layout, version 5.

### Scrub and repair

Three mechanisms find a loss:

- Every read verifies its checksums, and after a failure the whole segment.
- File lengths are compared once a second for up to 5,000 segments, and in three minutes for a million. After a start, a member is not healthy until it has read every footer.
- The *scrub* verifies all checksums past the page cache, once in `scrub_period_s` and at 10 MB/s or more. A pass starts at most once an hour, or once in a shorter period,
  and continues after a restart. `wulan audit` also verifies digests and signatures.

The fault margin holds as of the start of the last finished pass. That *scrub age* stays below two periods.

Damage to an item costs its block, and damage to a footer its segment. The file is read again after 1 s to 10 minutes, in case the error passes, and an empty
`.damaged` file tells the next start. Lost blocks and shares come from the own archive or from peers. A loss in `remittances/` or `checkpoints/` only slows queries.

| In `wulan status --json` | Metric | Meaning |
|---|---|---|
| `missing_height_count` | `missing_blocks` | Required blocks that cannot be read |
| `damaged_height_count` | `damaged_blocks` | Those of them that were stored |
| `missing_share_count` | | Blocks that lack the own form of a batch |
| `own_scrub_age_s`, `scrub_pass_count` | `scrub_age_seconds`, `scrub_passes` | The scrub age, and the passes since the start |
| `failed_step_count` | `storage_failures` | Failed steps of sealing, pruning and the scrub, which are repeated |
