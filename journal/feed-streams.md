# Feeds as streams

**Problem.** The largest bank needs up to 65,000 rows a second. [Proven pages](feed-proofs.md) gave 21,000 with remittances: one page was in flight, a follower polled every 250 ms,
the replica hashed every request of a block to find the bank's, and the reader encoded each remittance into shards. The last commit of that design is e99b4fe.

## Choices

- **A stream is a sequence of waiting queries.** A push protocol was reasoned about, not built. It needs its own flow control, its own check for revoked keys, and a second path through the client port.
  A query is already a credit, and any replica continues from its position. The price is a signature for each page, and a few microseconds of the core thread.
- **A lagging reader asks for up to 12 ranges of heights at once.** A page's proof needs no earlier page. Each range is sized from the density of the last, to fit one answer.
- **The replica matches remittances by request id, and hashes nothing.** The reader verifies them anyway. A replica that lacks some fetches them before it answers.
- **A row carries its shard root.** The request digest covers the remittance through its salt, so the reader need not rebuild the tree. It then does not learn whether a faulty payer's shards are inconsistent.
  Statements and receipts must verify offline, so they still rebuild it.
- **Streams omit receipts by default.** They cost about four times the CPU time.
- **The HTTP stream ends after 55 s.** Otherwise a captured query would be a credential without an end.
- **An export's checkpoint has a checksum of the file's prefix**, so a resumed file is never published with damaged bytes.
- **An audit's state has the verified heights of each volume**, not one height, so a later archive copy or a filled gap is still verified.
- **The lab puts a request's due time in its remittance**, because the payee may be on another host. Feed and log are compared by samples of a hash chain.

## Numbers

Four replicas on 20 cores of a shared machine, `coded`, tmpfs, encrypted requests of 1 KiB with references. Each figure is one run of the command, which writes JSON or CSV.
The bank has 73% of the transfers; a smaller one pays more for each row, since a stored block is decoded whole.

| Rows a second; µs a row at the reader, and at the replica | Data directory, 242,000 rows | Archive, 680,000 rows |
|---|---|---|
| Feed without remittances | 679,000; 2.8, 0.9 | 464,000; 2.5, 1.5 |
| Feed | 350,000; 7.6, 2.9 | 193,000; 7.0, 4.1 |
| Feed with receipts | 80,000; 26, 12 | |
| Statement | 195,000; 16, 4.6 | 85,000; 16, 6.9 |

The archive's figures omit its own process. With the other banks 200 ms away, under `full`, a feed read 164,000 rows a second. With 31 replicas and 70,000 rows, it read 200,000 at 8.3 and 2.7 µs,
Python 112,000, and a statement 100,000.

The next two gains compare builds that also differ in unrelated changes. Hexadecimal digits were a third of the reader's profile, and `const-hex` took the feed from 12.3 to 7.6 µs.
Verifying an audit's signatures in groups of 4,096 across blocks, instead of 128 within one, took it from 17.7 to 10.6 µs a transfer. It verified 931,000 archived transfers at 595,000 a second on 8 cores,
but 331,000 retained ones at only 253,000, probably because one thread reads each segment.

## Lag under load

Feeds lagged by seconds, because a replica fetched each credit's remittance after its block, at the background rate of 4 MB/s. The lane's owner now sends [party copies](../docs/lanes.md#party-copies) with the batch.
`feeds.toml` on an idle 32-core machine, three alternating runs of 6bedd720 and 53ff4292, which also has [shorter batches](batch-bytes.md). All are p99 in ms.

| | Before | With party copies |
|---|---|---|
| Four replicas, 60,000/s: the worst feed's lag | 8,847; 2,294; 2,867 | **217; 230; 213** |
| Payers with feeds | 391; 97; 100 | 100; 103; 99 |
| Payers without feeds | 95; 97; 93 | 98; 101; 98 |
| 31 replicas, 19,800/s: the worst feed's lag | unbounded; 9,962; 9,044 | 729; 528; 672 |
| Payers with feeds | 1,360; 631; 444 | 533; 440; 520 |
| Payers without feeds | 533; 522; 502 | 336; 573; 440 |

With four replicas, a feed is thus 115 to 130 ms behind the payers, and costs them 2%. With 31, the learner's switches vary p99 by more than the 10% that was to be shown.

The first version did not help at all. It kept 4 MiB of copies for each lane, which with four replicas is a third of a second. And the cache waited for its fetches, while the copies of later blocks left memory.
Copies are now kept by position until their batch executes, and the cache's scan waits for no fetch.

## What remains slow

In one run the feed reached only 22,000 rows a second, with idle cores. The probable cause is that the replica's cache had skipped remittances under load, and fetched them at the background rate. That was not traced.
A statement's signers each scan the period on one thread before the first row is exported.

## Archives, lookups and short audits

| Change | Measure | Before | After |
|---|---|---|---|
| A scan of an archive reads ahead, by a window that doubles, and omits certificates | A bank's statement, rows a second | 85,000 | 98,000 |
| A range is no longer copied five times between the two processes | The same | 98,000 | 128,000 |
| Both | CPU time for a row of small blocks: 7 replicas and their archives, µs | 74 | 21 |
| A file's first read has 8 KiB instead of 32 | Bytes that an empty account's statement reads for each transfer | 13 to 20 | 2 |
| The sealer passes each block's key hashes to the log's searches | p99 of a lookup at 150,000 a second, ms | 20 to 33 | 1.1 |
| An audit splits a segment among threads | Transfers a second on 8 cores, in about 350,000 retained ones | 253,000 | 396,000 |

Each figure is one run on a shared machine, and the builds also differ in other changes. The lookup's is from `examples/benchmark.rs` of `storage`, on tmpfs.

**Wrong guess.** Reading only an archive's `.remittances` file should have spared the share. But a bank's debits are whole in its own lane's batches, so that file has only its credits.

A row of small blocks still costs three times as much from an archive as from the data directory, where 1.5 was the aim: 6 KB of blocks and shares cross the socket for it.
Passing file descriptors would avoid that, but a hung volume would then block the replica's threads.

## Against the targets

Single runs on 20 cores of a machine whose load average was near 100: four replicas, `coded`, tmpfs, 1 KiB requests. The data directory had 361,000 transfers, and the archive 1.56 million.

| | f09f054 | Required | Data directory | Archive |
|---|---|---|---|---|
| A feed with remittances, rows a second | | | 193,000 | 142,000 |
| The same with the other banks 200 ms away | 3,500 | 100,000 | 129,000 | |
| µs a row at the replica; at the reader | 18; 42 | 3; 8 | 2.8; **8.2** | **5.1; 8.5** |
| A bank's statement, rows a second | 2,600 | 100,000 | 156,000 | 101,000 and 128,000 |
| A small account's statement, s | 55 for 50 million | 1 for 50 million | 0.06 | 0.26 and 0.38 |
| `find-payment`, s | 120 for 50 million | 1 for 50 million | 0.07 | 0.08 and 0.12 |
| `audit` on 8 cores, transfers a second | 87,000 | 500,000 | 541,000 | 625,000 and 673,000 |

**No history of 50 million transfers was measured**, for lack of disk space. `find-payment` has a fixed cost of about 0.1 s of CPU time, since it reads two log files of 64 MiB, and that dominates at these sizes.

The largest archive measured since has 4.4 million transfers of 300 bytes; [Performance](../docs/performance.md#feeds-statements-and-audits) has its figures. It took 400 bytes a transfer, and a statement needs two archives,
so 50 million need 40 GB. A statement of 5 rows took 0.04 to 0.07 s there, and one of 95 rows 0.54 to 0.59 s. At over 5 ms for each scattered row, an account with 200 rows would miss the target at any size of the history. That cost was not profiled.
