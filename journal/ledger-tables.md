# Ledger tables that never stall the core thread

## Problem

Execution runs on the core thread at up to 250,000 requests a second. The duplicate table then holds 9 million ids. A
rehash, a drop or a snapshot copy of that size takes hundreds of milliseconds, and snapshots must be byte-identical on
replicas with different histories of rollbacks and restores.

## Options, compared on paper

| Duplicate table | Why not |
|---|---|
| One hash map | Rehashes and snapshots stall; iteration order differs between replicas |
| A sorted queue for each terminal | One lookup, but a terminal that sends creation times in reverse makes insertion linear, and a snapshot touches 40,000 queues |
| A hash map for each time bucket, shared with snapshots | A terminal chooses its creation times, so it can fill one bucket; encoding needs a sort |
| An append-only log in execution order, plus a local index (chosen) | Full pages are immutable, so a snapshot shares them. The order is canonical. The index is bucketed by creation time and split into 64 shards by a keyed hash |

Keys and opened accounts use the same split. Balances are offsets from the genesis balance in a two-level copy-on-write
array, so 2^32 untouched accounts take no memory. Pages have 128 balances, because after a snapshot the first block copies up to
two pages for each transfer.

## Measurements

`examples/ledger_benchmark.rs`, on a 32-core machine at a load of 15 to 30. The goal was 0.3 µs a request.

| Version | µs a request |
|---|---|
| First version | 1.17 to 1.33 |
| Read-only loops over 64 requests ahead of execution, so that cache misses overlap | 0.87 |
| Account lookup inlined (the profile showed store-forwarding stalls on its result) | 0.72 to 0.79 |

The goal is missed. The estimate had counted three cache misses; a transfer touches about ten lines (key index and row,
id index, two balances with their directories and reference counts). With 31,000 accounts the second version still took 0.71 µs, so
the balances are not the main cost. At 60,000 requests a second execution takes under 5% of the core thread, so the work stopped
there. Huge pages were not tried.

## The whole benchmark at ac4e780

`cargo run --release -p wulan-ledger --example ledger_benchmark`: 31 banks, 40,000 terminals, 1,000,000 accounts sampled uniformly,
250,000 transfers a second of ledger time, 8.75 million ids in the table. One core of a busy 32-core AMD EPYC virtual machine.

| Step | Time |
|---|---|
| Execute and commit a transfer | 0.72 to 0.79 µs |
| A block of 2,500 transfers, median and p99 | 1.7 to 1.8 ms, 3.4 to 4.7 ms |
| Create a snapshot, on the core thread | under 0.2 ms |
| Encode its 369 MB, on a background thread | 0.4 to 1.0 s |
| Restore it | 1.8 to 2.0 s |
