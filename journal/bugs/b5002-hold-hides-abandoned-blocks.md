# B5002: the blocks of a hold hid an abandoned chain

- **Found by** a model that tested the fix of B3202 on real processes and had not written it.
- **Symptom.** After a continuation from volumes with an outage of over 60 s, a stopped archive's `find-payment` reported an abandoned payment.
- **Cause.** A start recorded only its first block with a new time. During the hold, blocks keep the old time. They outnumbered the abandoned ones, or a restart among them moved the recorded height above the fork.
- **Fix.** If several blocks have the time of the block at the start, or of the one before the first new block, the replica also records the interval up to the next time. The ledger has no block in it, so an archive that ends in it has another chain, whatever its height.
- **Rejected.** The digest of the first block after the start: both chains can share that block.
- **Cost.** Up to two more records of 33 bytes for each start, and their synced writes.
- **What remains.** A replica that skips the end of the hold by a snapshot has no such evidence. That is part of [B1050](b1050-abandoned-chain-is-attested.md).
- **Tests.** `test_search_ignores_an_abandoned_chain_that_the_blocks_of_a_hold_outnumber` fails without the fix. `stopped_archive_is_disputed_only_if_it_has_a_time_that_the_ledger_skipped` has the boundaries. The finder's script passes in both forms.
