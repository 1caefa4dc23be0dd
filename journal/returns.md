# Returns and the currency

A return must be bounded by its credit, but at 60,000 transfers a second the ledger cannot remember credits.

## Proving the credit

Only the last option was built.

| Option | Problem |
|---|---|
| Keep each block's Merkle root for the window | State for every block: at an assumed 100 blocks a second, 1.9 GB for 7 days |
| Read the block from history | Replicas prune differently, so execution would not be deterministic. |
| Verify the receipt during execution | 11 signature checks on the core thread, which any terminal could demand |
| Name the keys beside the signatures, as approvals do | 96 bytes a signature. The signature pool verifies them, and execution only compares keys with the committee of the header's epoch. |

Replicas hand out different signers for one block, so a repeat is compared without the proof. The reference table gets a derived transfer, and
needs no knowledge of returns. The decoder refuses a return of a return before it recurses, or a request of 128 KiB would set the stack depth.

## The window

A separate setting was rejected. If it outlasted the reference window, a repeated partial return would pay again. Using the current reference
window has the same fault after an increase, and also reopens credits whose totals were pruned. So a credit has the shortest window since
its ledger time. The test model first ordered a change and a credit by position, and disagreed with the ledger where both had one ledger time.
The rule by time stayed, because windows then end in the order of the map's key.

The totals are in a copy-on-write map inside `Totals`, so rollbacks need no undo records. They are in memory, hence the limit of 1,000,000 a bank.
Each key has [a share](bugs/k26-shared-limits.md) of that limit.

## What failed

With 128 members, 1,000 returns exceed a server message, so a page ends after 500. The offline replay used one unlimited page for a block, and
then omitted rows: it found 3,636 of 4,001. It now uses `Block::list_postings`, and the result of `append_rows` is `must_use`.

## Proving the currency

An exponent decides what `12.50` in a file pays, so one replica's word does not do. A field in the statement summary would break the decoders
of version 2. The receipt of the proposal is lost to pruning. So f + 1 replicas sign the value itself, which never changes, and clients cache that.

## Cost

With four replicas, 50,000 returns through Python took 4.7 s, against 2.2 s for referenced transfers. With 31 a return has 12 signatures
instead of 3; that was not measured.
