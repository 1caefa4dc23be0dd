# B266: `--start oldest` stops at a holder's lost batch

**Found.** By a model that tested the operator's tools and had not written them. Under `partial` with seven members, of which one kept all history, a bank replaced its disk.
`feed --start oldest` then exited with `too_old`, after no row, or in a later run after 58 of 372.

**Cause, by the code.** The fix of B219 records a pruned request only for `Duty::Party`. A holder gives up its bank's requests as `Duty::LostShare`, so `pruned_request_height` stays 0.

**Fix.** None was tried, for lack of time. Recording every lost share would skip readable rows: only a lost batch with a request of the own bank may count.

**Test.** `test_oldest_block_of_a_restored_holder_follows_its_lost_batches` is a non-strict expected failure. It showed the bug in 1 of 2 runs.

## Closed

`partial` is gone, and the oldest block is now the [watermark](../feed-proofs.md).
