# Incremental snapshots

## Problem

In `production-close.toml`, ten members that had missed 20 s voted again after 35 to 66 s. With a reference on each transfer, a snapshot grows by 97 bytes
for each, about as much as a compact block, so it saves execution but hardly any bytes. Reading the code showed five causes:

- A restart replayed up to 15 s, or 2.3 million transfers, and the snapshot that it then fetched was as old.
- The member fetched the reference pages that it had just built by that replay.
- Peers granted it 88 bytes for each new transfer, less than a compact record with a reference.
- A start read and hashed every reference page twice.
- Metadata came in one response of 64 blocks for each round trip.

Frequent snapshots address the first, but each encoded and hashed the whole duplicate table, and rewrote all balances: 8.8 of 8.8 MB after 70 transfers.

## Design

A snapshot is due after 600,000 requests. The ledger remembers the digests of the duplicate table's pages, and encodes only new ones. A snapshot closes a large
segment, since it would otherwise copy most blocks into fragments.

**Balances are a base and immutable layers.** One delta against a base is simpler, but an idle cluster would rewrite the delta of its last peak for ever.
Every replica ends a layer at the same heights, by a copy-on-write clone, and a job computes the difference. The price is memory: the encoded layers, and
a second copy of each page of 128 balances that has changed since the last snapshot.

**A start reads only a page's index,** a tenth of it. The index's own checksum would accept another page's file, so the chunk's file binds a checksum of that
prefix to the digest. Damage to the records now shows at their first read, or within 64 snapshots, and costs one more restart.
Stored filters would also save the sort, but are rewritten by every merge.

A member that declines batches gets the bytes of the shares that it would have been sent. That costs its peers what it costs them once it votes.

## Figures

Four replicas on 20 cores of a busy machine, 50,000 referenced transfers of 400 bytes a second, `fixed:zyzzyva:coded`, an emulated round trip of 50 ms, tmpfs, one replica
killed for 20 s. One run each, and unrelated changes landed in between.

| Code | Votes after, s | Snapshot jobs, µs for each transfer |
|---|---|---|
| Before | 9.6 | 0.28 |
| All but the metadata | 6.6: replay 1.5, chunks 1.6, installation 0.4, blocks 2.8 | 0.36 |
| With metadata from four peers at once | 6.1: blocks 2.2 | 0.40 |

After 450,000 transfers among 10 million accounts, 79 more made a snapshot write 1% of its 2.6 MB. In `reference_benchmark`, a restore of 135 million records on one thread
read 1.0 GB in 5.0 s, against 8.7 GB in 12 s in an earlier run.

## What failed, and what remains

- Asking for later metadata before any had arrived slowed a member whose peers had no blocks: two simulator tests failed. It now waits for the first response.
- Reusing all own pages let an empty disk derive the synthetic records from the genesis, which would have falsified every measurement of a fetch. They are excluded.
- Each snapshot still links every page, 8,200 for 135 million records, and now up to five times as often. Files named by digest would end that.
- Nothing is fetched during the replay.
