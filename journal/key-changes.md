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

## Halts at the boundary

Voting after a restart fixed one case of a wider fault: **a change's certificate proves that one correct replica executed the
block, and nothing about the others.** Yet it ended the old key's votes. With f other members out, three permanent halts followed.

| Cause | Fix |
|---|---|
| The proof spreads, but its block and that block's ancestors stay uncertified, because their only certifier fails. Catch-up serves only certified blocks, and consensus has no quorum. | Replicas fetch the cuts along the hash chain from the proof (`handover.rs`) |
| The operator installs the new keys on one member's proof, and that member fails. The others refuse the new transport key, so they never get the proof. | `admin submit` waits for f + 1 other members. The simulated operator, who acted on one, now does too. |
| Only the outgoing replica has the proof, and is cut off for the 2 s after which it stopped itself. It also refused to restart. | It keeps running, and reports `retired_key` |

Permanent halts in the simulator, of 600 plans each:

| | `restart-after-uncertified-key-retirement.json` with other seeds | A rotation, partitions, and f crashes, wipes or rollbacks at the boundary |
|---|---|---|
| Before | 13 | 8 |
| Without the fetch | 6 | 1 |
| Without the operator's wait | 4 | 7 |
| All three fixes | 0 | 0, also of 5,000 |

The second cause remains for an operator who does not wait. Letting an unknown transport key present a proof would help only
if its replica has one, and a thief's victim or a clean machine may not. Letting the new key vote in the old epoch would give a
member two votes. More than f members that drop their old keys at once still exceed the fault bound.

Two other violations were errors of the simulator's checks:

- **"Signed both."** After a theft, the repaired replica served two batches at position 28 of its own lane to a lagging peer. The
  stolen key had signed both, one of them for the thief. The check took every sent batch of the own lane as signed by the
  sender; it now exempts exactly those that carry a replaced key's signature. They belong to an earlier incarnation, so they
  are no evidence against the new key.
- **"Acked before its sync."** The compact form was synced, and a wiped, rejoining member had supplied the second of f + 1 acks.
  The check skipped that member's messages, so it demanded the full form's sync. It now counts and checks those acks too.
