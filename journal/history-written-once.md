# Writing history once

## Problem

Release 0.6.0 wrote about 1,200 bytes for each transfer and replica, 7 TB a day at 60,000 a second. A batch went to the log and again to
its `.share` file. A block repeated each request's id and operation, in the log and again in its `.blocks` file. A snapshot wrote the
open segment a third time, as a fragment. The target was 550 bytes.

## Options

Bytes for each transfer with 31 members. The first and the chosen row are measured, and the others follow from their parts.

| Design | Log | Segments | Remittance cache | Sum |
|---|---|---|---|---|
| 0.6.0 | 569 | 577 | 41 | 1,187 |
| Packed blocks in the log alone | 446 | 577 | 48 | 1,070 |
| Links alone, with whole blocks in the log | 569 | 27 | 48 | 645 |
| Both, but whole entries in `.blocks` | 446 | 205 | 48 | 700 |
| Both, with varints and a dictionary of keys in `.blocks` | 410 | 140 | 48 | 600 |
| **Both** | **446** | **27** | **48** | **521** |
| Both, without the entries' digests | 414 | 27 | 48 | 490 |

No design with a self-contained `.blocks` file reaches the target, so a read rebuilds entries from the batches. The 32-byte digests stay,
because a read would otherwise hash every shard and its path.

Writing batches straight into `.share` files needs two syncs for each group, and a batch's segment is unknown when it arrives.
Reflinks do not exist on ext4 or tmpfs.

**Who owns a log file?** [The design before segments](segment-files.md) kept the log as the history, and needed lists of what lay where.
Here each segment has a directory of hard links, so the file system counts the references, and the catalog, the manifest and the repair are
unchanged. Every irregular block is copied as before, one block at a time, so the copy remains the one path for repairs and archives.

**When to link?** The first rule linked if payloads were 75% of the log. In the simulator's test of filling disks, with requests of 8 KB at 80 a
second, the disks were then full after 7 s instead of 8.5, since a link retains the votes too. The rule now compares with the size of the copy, and
allows 5% more. Under load a link is smaller than the copy, and under a low load the copy costs nothing.

That was too strict under faults. On 31 hosts with ten killed at 150,000 a second, a replica wrote about 1,000 bytes for each transfer again. The probable cause:
a block with a late shard is copied, and its frames count as overhead, so a few such blocks made the whole segment a copy. Above 8 MB/s a link may
therefore be twice as large as the copy. A test reproduces that case, and the hosts were not measured again.

Links replaced the stream that copied the open segment, and its cache of frames; 573ed9d9 has both. Under rules 5 and 6 a segment is
therefore copied in one step when it closes.

## Measurements

31 replicas on eight shared cores and tmpfs, `fixed:zyzzyva:coded`, referenced transfers of 1 KiB, a tick of 100 ms. Bytes are `wchar` of each
thread. Each row is one run. The new code was built without LTO, which is much slower, so its CPU times are not comparable.

| Run | Log | Segments | Cache | Sum |
|---|---|---|---|---|
| 0.6.0 at 5,000/s | 569 | 577 | 41 | 1,187 |
| 0.6.0 at 3,000/s | 600 | 729 | 35 | 1,364 |
| Links at 3,000/s | 446 | 27 | 48 | 521 |
| Links at 3,000/s, saturated | 441 | 164 | 52 | 657 |
| Links at 5,000/s offered, collapsed to 1,300/s | 534 | 162 | 50 | 746 |

In the saturated runs, replicas executed blocks before they had their shards. Such a block is copied, and a segment that was sealed without a
share was then copied whole. It now keeps its links in that case; a test shows it, and those runs were not repeated.

**Reads pay for it.** `examples/scan_benchmark.rs` on one replica's directory from those runs, in the page cache, without LTO:

| ns for each entry | Copied | Linked |
|---|---|---|
| The block, as a statement or a lookup reads it | 400 | 1,030 to 1,560 |
| With its decoded batches, as the archive and the audit read it | 3,300 | 4,300 to 5,800 |

The profile is flat: the kernel's copy of twice the bytes, and the parser of records. The log is written with `O_DIRECT`, so the first read of a
linked segment also reaches the disk, where a copy was still cached. Adjacent batches are read together for that reason.

**Recycling.** A linked file has a second name, so the log cannot reuse it. On ext4, a write of 32 KiB with its sync took 0.26 to 1.0 ms in a new
file and 0.16 to 0.57 ms in a reused one. Pruning therefore returns up to eight files to the pool. Without a retention every file is new.

## Wrong guesses

- Deleting a pair needed no sync before. A crash test then found files that returned without their links, and counted as damage.
- A truncated log file that is written again has its old length, and a hole. The replay now tells the file check which log files were damaged.
- The log's throttle excluded the segment under merge, because the stream had covered it. It now counts from the merge's progress.
- Pruning above the snapshot was the last resort of a full disk. A linked segment there has no bytes of its own, so that frees nothing (B6300).

## Changed fault tests

- Three tests of `crates/storage` state facts of copies: a flipped bit costs one record, a truncated log file spares the fragment, and the scrub finds damage
  inside `.share`. They run unchanged under format 6, as does the test of equal `.blocks` files. Each has a counterpart with links, where a batch's loss also costs its
  block's record, and a truncation the fragment's blocks.
- `test_start_on_a_full_disk_prunes_expired_segments_above_its_snapshot` now runs under rules version 6. It has no counterpart, because of B6300.
- The two tests of the stream went with it.
- `archive_and_prune` of the command tests waives the archives, and pruned after 3 s. With eight copies on one core, the archive lost that race in seven of seven finished runs, and a statement was
  rightly `too_old`. Its retention now grows with the block's age, and no assertion changed. Three copies on one core then passed.

## What remains

- 380 bytes need smaller batches: a terminal's row instead of its key saves 29, and the remittance cache could refer to the payee's copies.
- On 31 hosts, a slow member whose segments trailed its log by 1 GB needed 71 s of CPU time on the main thread to restart. The replay is serial and was not profiled.
- A bank's statement reads every block. An index of rows, or day totals from the header's commitments, would end that, and the slower read with it.
- An archive repairs a remittance by reading and decoding nine members' whole batches, one peer at a time, with 4 MiB of read-ahead each. The lane's owner has the
  whole batch, but one round trip for each batch is too slow, and read-ahead at 31 owners reads more than it saves. It needs a request for many
  remittances by digest, sent to all payers' archives at once.
