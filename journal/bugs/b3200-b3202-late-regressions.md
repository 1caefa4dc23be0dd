# B3200 to B3202: regressions of the fixes of B3000, B3001 and B3100

**Found by** a model that tested those fixes on real processes and had not written them.

## B3200: any quota stopped every observer (fixed)

- **Symptom.** An observer panicked once a history quota was set, and again at each start.
- **Cause.** B3100's fix read the own lane's excess by index, and an observer has no lane.
- **Fix.** A missing lane has no excess.
- **Test.** `observer_is_never_over_the_quota`, which fails without the fix. The finder's script passes.

## B3201: a copy from a snapshot of XFS went undetected (fixed)

- **Symptom.** Two members restored files from a snapshot that was taken without a freeze. Both voted, and a payment with a receipt was lost.
- **Cause.** B3000's fix replaced `origin` without a sync. XFS made the new name durable before the contents, and an empty file marks no copy.
- **Fix.** The contents are synced before the rename. `is_copy` also reads them and the birth time through one handle, since by the code an archive's read could race with a renewal. That race has no test.
- **Cost.** One sync a second on a thread of its own, also while idle. It was not measured.
- **Test.** `snapshot_of_the_volume_has_the_birth_time`, which fails without the fix. The finder's script passes.

## B3202: an older copy kept its abandoned blocks (fixed)

- **Symptom.** A consortium continued from file copies, one of them older than the others, and skipped the `wulan rebuild-data` that the manual requires for that. That member's archive stayed stopped until pruning had passed its end. Its `find-payment` then showed an abandoned payment as settled.
- **Cause.** Since B3001's fix, a proven loss recorded no restoration. But it shows only that the chain went on beyond the copy, not up to the archive's end.
- **Fix.** After every start, the replica records the height and time of the first block that is newer than that start. Ledger time never decreases, so an archived block that is higher and older proves a fork. That needs no detection of the copy, so it also covers [B1050](b1050-abandoned-chain-is-attested.md)'s restored volumes. It cannot dispute a correct archive, so B3001 stays fixed.
- **Rejected.** Keeping the digests of pruned segments: the file would grow for ever, and a short abandoned chain may contain no end of a new segment.
- **Cost.** 25 bytes and one synced file for each start. The dispute begins at the copy's height, so an older copy also withholds real blocks until a peer proves them.
- **What remains.** The archive must end above the recorded block. A member that returns after the new chain has passed that end, and skips the first new blocks by a snapshot, has no such evidence. A hold hid the evidence too, until [B5002](b5002-hold-hides-abandoned-blocks.md).
- **Tests.** `test_search_ignores_an_abandoned_chain_whose_heights_are_pruned` with `one older` and `volumes`, which fail without the fix, and `stopped_archive_is_disputed_only_if_it_has_an_old_block_that_the_ledger_lacked`. The finder's script passes, also with `late`.
