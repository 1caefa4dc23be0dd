# Key changes

## Problem

Every verifier took its keys and addresses from the genesis. A stolen or lost key was therefore a permanent fault, and a
replica could not move. The [runbooks](../docs/keys.md) describe the result.

## The proof of a change

| Option | Why not |
|---|---|
| A header field with the next keys | It changes the format of every receipt |
| A synthetic entry in the block | Every reader of entries would need a case for it |
| A separate round of 2f + 1 signatures | It needs its own recovery, and f + 1 keys can already forge a receipt |
| A new genesis | It changes the cluster id, which every signature covers |

Chosen: the change is an input of the epoch's decision, so the header's decision digest covers it, and the block ends the
epoch. An ordinary certificate is the proof. `KeyHistory` verifies the chain, and its `Committee` selects keys by epoch.
Batches have no epoch, so a new signing key starts a new incarnation of its lane, and the position selects the key.

Execution selects the keys, but only the certificate moves the links. With f members down, the others need the outgoing
member until then.

## Numbers

The simulator, with 31 replicas, 500 requests/s of 1 KB, a 20 ms round trip and one change in a 4 s phase; one seed for each
of the seven protocols. Every request was saved. The simulated replica restarts at once, and links are far from saturation.

| Change | Longest gap between receipts | Added p99 |
|---|---|---|
| None | 14–22 ms | |
| Addresses | 22–50 ms | 0–1 ms |
| All keys of member 0 or 5 | 32–51 ms | 0–24 ms |

Four processes of a debug build, on 32 cores with a load average near 100. Medians of 15 runs, except the last row.

| | 6 changes | 102 changes |
|---|---|---|
| `genesis.changes.json` | 11 KB | 190 KB |
| `verify-receipt` | 13 ms | 20 ms |
| `transfer` | 37 ms | 47 ms |
| `members` | 17 ms | 23 ms |
| `members` without the file | 22 ms | 64 ms |

In single runs, `propose` and `approve` took 30–55 ms, and `submit` and `set-addresses` 50–320 ms with the wait for the proof.
A replica was ready 0.25 s after its restart with new keys.

Seven processes at 10,000/s saved all 159,970 requests of a phase with an admin key's replacement. Their latency says
nothing: on that machine, the run without a change was slower.

## Wrong guesses

- **"A certificate of the right epoch proves old data."** Retired keys can sign anything about their own epochs. A review
  found three such paths: a statement of a later day, a snapshot, and a block for the history. A change now records the
  closed days, an old snapshot needs f + 1 current offers, and an old block needs its child.
- **"The child is always stored."** It is not at the snapshot's own height, where the first check let a forgery through.
  Nor was it readable in the archive's queue, so an archive filled at 8 blocks/s. Only real processes showed that.
- **"Whoever executed the change is done with the old epoch."** In 2 of 44,100 seeds the outgoing member alone had committed
  the block, restarted, and cast no more votes in that epoch. With f others out, the cluster halted.
- **"A lane starts when the rejoin ends."** A new key admits a replica without a rejoin, so its lane never produced.
