# References on disk

## The problem

A reference took 75 bytes of every replica's memory, and 86 once expiry had doubled the hash index. So the default was 64 million,
or 3.4 a second for each of 31 banks, against a load of 60,000. A key limited to one minor unit could fill its bank's table, and
nothing showed the use.

## A share for each key

| Rule | Verdict |
|---|---|
| A fixed percentage of the capacity | At 50%, two keys fill the table. At 1%, a bank with one gateway key loses 99%. |
| **A percentage of what the other keys leave free** | At 50%, filling 32 million takes 25 keys. The price: one key can block another that holds over a third of the table. |

Records do not name their key, and their layout is released. So each key has a counter of four time buckets, which counts a
reference for up to a third of the window too long. The rejection is the existing `reference_table_full`, which released clients decode.

A reference may now have 36 characters, but still only 140 bytes, so the largest remittance is unchanged.

## The store

fjall 3.1 with a 512 MiB cache and otherwise its defaults, 100 million records, on a 4-core virtual machine. redb had
[lost before](payment-references.md#the-table), by writing 1 GB in each snapshot interval.

| Operation | fjall | Snapshot pages and a filter |
|---|---|---|
| Build from a fetched snapshot | 402 s, and 58 GB written. From sorted input 65 s, without the sort | 10 to 13 s with verification, on 8 cores, and nothing written |
| 600 lookups and insertions every 10 ms, page cache dropped every second: a group's lookups | p50 5.1 ms on one thread and 2.7, 2.6 ms on four; p99 151, 144, 135 ms | Not measured alone |
| Memory | 0.47 to 0.60 GB, bounded by the cache | 0.55 GB, in proportion to the count |
| Disk besides the pages | 5.9 GB | None |

fjall has the throughput. We did not trace or tune its stalls. It lost on the rebuild: certificates and state transfer need the
canonical pages anyway, so it would be a second copy that a wiped replica builds for minutes, and the simulator would need a
substitute. Beyond a few billion references its bounded memory would win, but a link for each page in each snapshot fails earlier.

- **The filter keeps 42 bits of each key at any size.** A sorted run stores 40 bits for a key and its extent. A run that is twice as
  long needs one more bit for the extent, and has one more bucket bit. So merges read no page, and run in the snapshot's job.
- **Execution finds its own reads.** A separate planning pass would repeat the rules, including the count of held references near
  a limit, which needs one extent. Instead a block that lacks an extent is undone.
- **An installation reuses the filter.** The second snapshot of a catch-up installs in 0.4 to 1.1 s. At 13 s, a newer one would
  nearly always be waiting.
- **The hash index covers only the pages in memory**, and each eviction rebuilds it, so it gathers no tombstones.
- **A damaged page stops the replica**, since no copy is in memory. Its next start fetches that page. A repair without a restart is not built.
- **Synthetic pages are created by the first snapshot.** Created at the start, they would give a wiped replica the table without a transfer.

## Runs

Four 8-core replicas at 60,000 a second with 100 million stored. [The figures of 0.3.0](release-0.3.0-figures.md#100-million-references) has the
setup and the final table. The first two rows are from different sets of machines.

| Run | Result |
|---|---|
| 1 KB transfers, `bank_zipf` 1, reads only on demand | Each second's p99 was about 220 ms until 1% of transfers repeated old payments. Nearly every block then ran twice: the core thread went from 0.60 to 0.77 cores, p50 to 508 ms, and 2% were refused. 1,725 MB. |
| The same without references | 13% refused. These machines cannot carry that workload, which we should have run first. |
| 350 bytes, `bank_zipf` 0.5, **lookups when a batch is logged** | The core thread stays at 0.60 cores when the repeats begin, and nothing is refused. |

Each link read its chunk's header, 6,100 reads with a cold cache. Without that, a snapshot's job went from 3.1 to 4.0 s to 1.6 to 2.0 s.

**With 350 bytes, p99 was 164, 167 and 173 ms against 134 and 131 without references.** p50 is 15 to 18 ms higher, and half or more of that appears before
any repeat, so disk reads are not the main cause. References add 0.08 cores on the core thread, 0.23 for lookups and 0.05 for snapshots,
beside a user-space tunnel in which the two client hops already take 28 to 33 ms. We did not isolate the stage: the runs were so long
that their host summaries dropped the traces.

**State transfer at 60,000 a second did not finish under `full` replication.** In the first run, the three remaining replicas refused 8%, the pages took 223 s, which outlasted the load,
and the wiped replica was still behind at the end, which fails the check. Memory had reached 2,950 MB during the restart before it. The
next runs lowered the rate to 20,000 for the faults, and fetched about 48 MB/s of the 150 that three peers allow. Each peer had one page of
0.85 MB in flight. A restart reads every page twice, to choose the snapshot and to load it.

## Where the time goes

These runs have 1 KB transfers, `fixed:pbft:coded` and 60,000 a second. We suspected the table: its reads, its filter or its snapshots.
That was wrong. With an empty table and a reference on every transfer, p99 was 255 ms; with 100 million, 234; without references, 158 and 160.

| Mean, ms | `admission` | `vote` | `execution` | `block_sync` | `commit` | Total |
|---|---|---|---|---|---|---|
| No references | 0.8 | 2.1 | 1.6 | 2.4 | 37.2 | 113 |
| References, before the changes | 2.2 | 7.0 | 4.8 | 5.5 | 40.6 | 136 |

Every stage that waits for the core thread grows. On the slower hosts it is busy for 60 to 76% of the time without references, and
for up to 88% with them. Its profile shows about 2 to 3 µs more for each request, mostly cache misses. The slowest
host's lane is then inactive in most epochs, instead of a tenth, and its bank's requests take a forward as well.

| Change | By itself |
|---|---|
| The prefetch job also hashes each payment, and returns one result for each request. That replaces the set of absent keys. | SHA-256 and the set were about 7% of the core thread's samples |
| The operation holds an `Arc`, and a request's own encoding is not decoded again | Removes two allocations for each copy and each length query. With the first change, p99 on an empty table went from 255 to 243 ms, which is noise: the last release of an `Arc` misses the cache as the `Box` did. Two runs with 100 million had 281 and 264 ms. |
| A thread becomes the last owner of blocks and batches, and frees them | Freeing was about 8% of the core thread's samples. The thread takes 0.02 cores. |
| The job loads the filter's buckets in independent loops | Probes were 777 of the job threads' 2,080 samples, and the lookups now about 300. Those threads still take 0.16 cores more than without references, which we did not explain. |
| The same for the hash index on the core thread | No visible gain: its first load is still 5% of the samples |

Together, alternating with 9d5b2bc for 10 s each on an empty table with snapshots every 4 s. The newer binary also shares parsed requests
among a batch's forms, and sends fewer packets.

| ms | Before | After |
|---|---|---|
| `execution` | 4.1, 4.4, 3.8 | 2.2, 2.7, 2.3 |
| p50 | 127, 134, 124 | 109, 118, 107 |
| p99 | 191, 208, 183 | 152, 185, 168 |

**The p99 target is still missed, by a median of 46% above no references.** At 30,000 a second, one short pair had 133 ms with 100 million
references and 150 without, so the cost matters only near the core thread's limit. Untried: execution on its own thread, fewer and
larger prefetch jobs, and an index whose insertions can be prefetched. The lab also takes 0.1 cores to measure the disk use of the linked pages.

**State transfer now finishes at 60,000 a second, but a serving peer reached 2,078 MB.** At 40,000, before these changes, it took 98 s and
1,665 MB. The peers' memory rises by 150 to 200 MB for about 20 s at a time. We suspect filter merges and the allocator's purge delay, and did not trace it.

## Layout and read costs

Records are kept in pages of 16,384, which are chunks of the [snapshots](../docs/storage.md). A full page is written once, later snapshots link to it, and it leaves memory.
Of a table's last page, a snapshot rewrites at most 4,096 old records. A filter in memory maps a reference to the 64 records that may hold it. It is built from an index
at the start of each page, which has its own checksum.

| The reference is | Disk reads |
|---|---|
| New | None, except for one in 175,000 while its bank holds 25 million, and in proportion |
| Held, and younger than the latest snapshot | None |
| Held, and older | One of 3.5 KB for each copy |

Execution does no I/O. Background threads probe the filters and read the records while a batch is being ordered. A block that still lacks a record is undone, waits
for the reads, and runs again. Each read is verified by a checksum in memory. If it fails, a query is refused as `not_ready`, and execution stops the replica,
whose next start fetches the page from peers.

Each snapshot has N / 16,384 links for N records. A restart reads a tenth of each page, and a replica with an empty disk fetches the pages at up to
`served_bytes_per_s` from each peer. A renewal copies a record into the table of the payment's lifetime.

`wulan genesis` writes `parameters.time_zone` and `reference_capacities`. `references` and `instant_references` hold every bank's `window_us` and default `capacity`.
A genesis without `references` has equal shares of 64,000,000.
