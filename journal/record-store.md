# Records for a whole lifetime

## The problem

Rules version 6 dropped instant records beyond the standard capacity, and the UETR then paid again (B810): after 51 minutes in a bank with 15,000 payments a second.
A higher capacity was no remedy. Eight days at 60,000 a second are 41.5 billion records, which needed 236 GB of memory, and each snapshot would have linked 2.5 million files.

## The rule

| Option | Verdict |
|---|---|
| One quota for the ledger, which the banks share | Not built. It needs a new operation, and a bank's refusals would depend on the others. Without it, only the disk bounds the sum. |
| Retained records count towards the standard capacity | A ledger at its retention limit would refuse payments in the block of the activation. |
| **They count towards the instant capacity**, which the activation raises by the standard one | Chosen. Each table has one limit, and a key's share covers the whole retention. |

The horizon of the keys' counters moves back at the activation, but snapshots have omitted expired counters. Replicas would have diverged by their last restart, so counting starts at the activation.
A capacity has 32 bits in signed proposals. Codes above 2^31 were invalid, and now stand for steps of 1,024.

## The pages

A record has 63 bytes: the earlier 55, the payee's account, and the stated date in quarters of an hour. 64 of them and a checksum fill 4 KiB, so memory keeps no checksum or time for an extent.
The plan also had the payer's account and the amount. They fit only with a shorter content fingerprint, which terminals compare, so they were left out.

The plan had a hash chain over each table's pages. A chain can be verified only backwards, one page after another, which serializes a download.
Instead a snapshot has lists of 4,096 digests, of which only the first and the last change. That is 620 chunks at full size.
Pages from before the activation stay chunks with their filter in memory until they expire. That code goes with rules version 6.

A download has two phases. The first installation finds which listed pages are missing, and the same downloader fetches them. At first a member's claim of stored chunks said nothing of pages, and
`members_that_return_together_supply_each_other_with_chunks` failed: two members took all 221 MB from the survivors. Claims now cover pages.

A page that fails a read is marked, and never deleted. All replicas read the same page for a repeat, so a shared outage of their volumes could otherwise have deleted every copy.

A cluster of 0.6.0 with full pages was upgraded with real replicas. One replica of 0.6.0 among three new ones committed their snapshots. After the activation, a page of each format, a restart, a deleted index and an empty disk, every repeat got its first receipt.

With four replicas on loopback, 12 million records and 5,000 payments a second, a wiped member voted after 27.9 s, and p99 was 83 ms meanwhile (one run on a busy machine).
At that rate 50 million take about two minutes, so **the target of 60 s is missed**.

**The first version paid twice after an incomplete restore.** It trusted a page by its table and number, since all replicas have the same bytes there. A continuation from old copies has others, and
a restore that left `pages/` or `index/` of the abandoned history made 2,000 of 2,000 repeats settle again. Now a start, an installation and a snapshot compare each page's tag with its listed digest.
An index file names the tag of its last page, and one that ends after the snapshot is rebuilt. So a start reads 32 bytes of every page, and after a crash often all summaries of a table. The times in `docs/performance.md` precede this.

## The index

An earlier prototype compared the options with a billion entries. RocksDB reached 56,500 lookups a second with 0.75 reads each, and an index without filters failed at 60,000.
Hash partitions with one file and one Bloom filter each reached 552,000. This is that design, with these differences:

- **One index for each table, whose partitions split as it grows.** A small ledger has one small file for a table, not 65,536. An entry therefore keeps 42 bits of its hash, and has 10 bytes instead of 8.
- **The first 256 MB go to larger filters.** With 7 bits, 4% of new payments need a read, so nearly every block would depend on its prefetch. Up to 64 million records get 32 bits.
- **Results are cached by key and range of pages.** An eviction adds pages whose entries are still in memory, so it repeats no read.
- **Rewrites run in the snapshot's job,** which needs no further scheduling, and delays the signature.

`docs/performance.md` has the measurements at 5 and 50 million records. With the filters and buffers of a large ledger, two intervals' rewrites took 3.7 and 4.0 s for 600,000 payments each.
That is one thread's limit at 150,000 a second. Those tables were equally large and became due together, so the steady state should be nearer half of that.
Writing and indexing 50 million synthetic records took 60 to 70 s on one thread, and a start then took 0.8 s. **300 million records were not measured**, for lack of disk.

## One bank's repeats

Bank 0 repeated 2,500 stored payments while each read took 1 ms. In 0.6.0, bank 2's slowest payment took 312 ms. With a budget at the entry it took 74 ms, and the repeats 2.3 s (one run, 55,128 delayed reads at four replicas, against 14,255).
That is more than two for each repeat and replica, so blocks probably overtook their prefetch on loopback and read again. Other banks then still wait, but only for a few reads.
A fixed rate would also have throttled the filters' false positives, which exceed it at full size. So one request in eight probes the filters with its own digest, which no record has, and each hit earns reads.
Reading at the entry before ordering was the alternative. It adapts to the disk, but adds a job to the latency of 4% of new payments.

## The second key

A separate alias record for an id with spaces would have doubled its quota, and the resolution of a reservation would have had to replace both.
Instead the one record has the key of the text without spaces, and a lookup tries the exact text first, which finds earlier records.
Under a keyed tag a copy with other spaces is a conflict in the ledger, since the tag's encryption covers the spelling.

## Opened accounts

Every snapshot encoded all of them after the keys, so one enrolment moved every chunk boundary. Full pages of 65,536 are now chunks with cached digests, and their hash index has 512 shards that grow at different times.
With 20 million, a snapshot of 600,000 transfers took 0.24 to 0.34 s and wrote 18 MB, also after an enrolment. 0.6.0 took 1.3 s with 10 million. A restore still builds the whole index, in 3.1 s. With 100 million it took 0.54 to 0.78 s instead of 8.3 to 9.9, the longest block of openings 21 ms instead of 295, and a restore 12.4 s.

## Tests that changed

- The simulator's transfer tests compute their bounds from the size of a page, which grew from 1.00 to 1.15 MB. Their factors are unchanged.
- `a_damaged_page_stops_its_replica_and_is_fetched_at_the_next_start` damages a file of the page store. No test with real replicas damages a page of rules version 6 any more.
- `fetched_and_restarted_replicas_hold_the_earlier_references` claimed to fill a page, but all its payments were instant, and only the standard tables were nearly full. It now has standard payments, under rules 6 and 7.
  The first version of `faults_of_the_page_store_and_its_index_change_no_outcome` passed for the same reason without any fault, so it now requires each.
- `idle_replica_writes_its_damaged_snapshot_again` waits until the member is healthy before its audit. It failed once on an overloaded machine with a gap of 13 blocks.
- The simulator accepts the stop for a damaged page, on a disk that it has damaged. No earlier run had reached that stop.
- Three tests of `lifetimes.rs` in the ledger, and two of the commands, counted or awaited expired instant records, which now stay. `test_dropped_records.py` runs under rules version 6.

## What remains

1. **An empty member fetches every page before it votes,** which takes hours at full size. It should fetch the summaries first, and single extents on demand.
2. Leaders should hold back a lane with a backlog of reads, since a faulty member can ignore its budget.
3. The query by name, for the payer's and the payee's bank. Records have the payee's account for it.
4. A third lifetime of 400 days for lists and recalls (B1518, B4252). `TableNumber` assumes two lifetimes for each bank.
5. Rewrites in their own parallel job, and filters that load lazily. A start reads about 1.1 bytes for each record.
6. A damaged index file is rebuilt from all summaries of its table while execution waits. That is 60 GB for the largest bank at full size.
7. A start verifies only the pages that have failed a read, so several damaged pages can cost several restarts. A running replica should fetch a page instead of stopping.
8. The fundings, the frozen accounts and the keys are still encoded in every snapshot.
