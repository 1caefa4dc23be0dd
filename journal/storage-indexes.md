# Indexes of the history

## Problem

Heights, request ids, accounts and banks need indexes that keep up with 250,000 entries a second at
almost no cost. At 5 TB a day there are 80,000 new segments a day, so even a list of segments in
memory grows without bound. Blocks that peers supply arrive out of order.

## Options

| Design | Verdict |
|---|---|
| An LSM tree | Three inserts for each transfer, compaction beside the log's syncs, and a second recovery. Not built |
| A sorted index for each segment | Needs a directory of segments by height and by time, and filled blocks break the order. Not built |
| Files for each 256 heights, addressed by arithmetic | Chosen |

A height's slot is at a computed offset, and a window of ledger time is a binary search over slots.
A certificate's frame lists the addresses of its block's batches, so slots have a fixed size.

The key file maps a 34-bit hash to blocks, not to entries, since a result needs its block anyway. A
posting is then 4 bytes, and building the file is one scatter into 1,024 partitions, without a sort.
The index only excludes blocks. A lost file therefore costs time and no correctness, and is never synced.

## Measurements

`examples/benchmark.rs`, on a busy 32-core virtual machine. Indexing costs 104 to 250 ns an entry.
With 10,080,000 transfers on tmpfs, 100 queries each:

| Query | p50 | Maximum |
|---|---|---|
| Lookup in a window of 4,000 blocks | 0.38 ms | 2.5 ms |
| Page of a hot account | 20 ms | 24 ms |
| Page of a rare account | 5.2 ms | 8.7 ms |
| Page of a bank, 1,000 rows | 1.3 ms | 3.2 ms |

A page was first bounded by 150,000 decoded entries. That took 10 ms from the page cache, but up to
144 ms from the disk, because `O_DIRECT` leaves blocks uncached. It is now bounded by 20 ms of time;
the slowest page from the disk with default settings took 29 ms.

The weak case is an account that appears about once in every block: each row costs a whole block of
up to 240 KB, so its pages are short. Postings with an entry's byte offset would fix that, at twice
the index size, but need a checksum for each entry.
