# Payment references

## The problem

A request id protects one signed request for 35 s. A payment that was signed again, after a timeout, a crash or from a copy of a
file, was paid twice. The ledger now has to remember tens of millions of references for days, on every replica, although a
snapshot is taken every 15 s and the crates that execute do no I/O.

## The rule

- **Only a settlement takes the reference.** If a rejection took it too, a row rejected for lack of funds could be paid only
  under a new reference, which is the habit that causes double payments. The price: `rejected` is final for a request, not for
  a reference, since another request with it may still be in flight.
- **A repeat is an entry of its own**, `already_settled` with the first position. Answering with the first receipt alone would
  fail once that block is pruned, and would leave the new id without an outcome.
- **The operation holds the reference and the remittance's digest.** Decoding checks the digest, so execution needs no
  remittance bytes, and the entry shows the reference to the payee. It costs a second hash of the remittance.
- **The content fingerprint has 160 bits, the key 96.** With a short fingerprint, a payer could find a small and a large payment
  that collide, pay the small one, and show an `already_settled` receipt for the large one. A key collision only causes a conflict.
- **The limits are not in the encoded parameters**, which would have changed every cluster id. A genesis that names them appends
  them to its hash, and a quorum can change them for each bank.

## The table

The pages have since [moved to disk](reference-store.md).

Each store held 50 million records of 52 bytes. We then looked up and inserted 90,000 new random keys, which is one snapshot
interval at a tenth of 60,000 transfers a second, and persisted them, three times. The machine was busy, and the files were on
tmpfs, so no read waited for a disk.

| Design | Lookup and insertion, mean and p99 | Written for each interval | Other |
|---|---|---|---|
| redb 5.0, defaults | 25 to 28 µs, 70 to 90 µs | 878 to 1,175 MB | A commit took 2.2 to 3.5 s; the file had 4.3 GB |
| fjall 3.1, defaults | 319 to 428 µs, 538 to 749 µs | 8 MB | |
| fjall 3.1, 1 GiB cache | 4 µs, 12 to 13 µs | 8 MB, before any compaction | 1.1 GB resident; a full scan took 13 s |
| **Immutable pages and a rebuilt hash index** | About 0.6 µs | 4.7 MB, and each bank's open page of up to 0.85 MB | 3.7 GB resident |

The 0.6 µs is derived from one pair of runs of `ledger_benchmark`: a transfer took 822 ns without references, and 877 ns when
every tenth had one. The bytes of the last row are computed.

A tuned fjall is fast enough and needs a third of the memory. It lost on the rest. Its files differ between replicas, so a
certificate and a snapshot transfer would still need canonical pages beside it, or a scan of 13 s in each interval of 15 s.
Execution would block on a disk read, or need a prefetch stage that speculation can undo, and the simulator would need a second
implementation. The pages reuse the ledger's hash index, undo log and chunks. Beyond a few hundred million references, memory
rules them out; an on-disk index of the same pages could then replace the hash index without a change of rules.

References expire in order, so "is the table full" reads one record, and expiry drops whole pages. The open page is a
copy-on-write array: copying 31 plain vectors would move about 13 MB on the core thread for each snapshot.

## Sharing pages

The store hard-links a chunk whose digest it already holds, so deleting a snapshot stays a removal of its directory. Three things
had to change with it:

- A chunk's frame marker depended on its height and index. It is now the same for all chunks.
- A commit synced every chunk file, which would be 3,000 syncs. Chunks are now synced only when they are written.
- Rewriting everything had also healed damage. A shared chunk is now read back once in 64 snapshots, and rewritten from memory.

## Results

`docs/performance.md` has the table. p99 did not rise. Memory was 74 bytes a reference, against the 64 that records and index
add up to; we did not trace the rest. A restart grew by 2.5 s, of which the index takes about 2. A snapshot's job grew by about
0.1 s, and its commit by 0.04 s.

Settling 50 million references would take longer than the measurement, hence `synthetic_reference_count`. Its first snapshot
writes all 2.6 GB at once, which took 11 to 18 s and raised p99 from about 73 to 82 ms. A real table never does that.

In one run on a busy machine with tmpfs and 2,000 transfers a second, a wiped replica fetched the 2.6 GB from three peers in 34 s
and installed them in 9 s. By then its peers had moved on; the next snapshot took 4 s, nearly all of it the installation, since
its pages were linked. The replica's memory peaked at 7.7 GB, with the synthetic table and the fetched one. A first attempt
tested nothing of this: the peers had pruned no block, so the replica executed them all before its fetch ended.

`find-payment` scans blocks. An index of the archive would need a file for every 256 blocks, for a search that is rare and
usually has a date.
