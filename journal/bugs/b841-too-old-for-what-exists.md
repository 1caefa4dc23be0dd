# B841: `too_old`, 410 and `payment_expired` for what exists

**Found by.** Three models that tested readers, the gateway and payments, and had not written them.

**Symptom.** A follower exited with 4 while an archive's member restarted. A retained two-phase credit with a pruned reservation stopped every read with receipts, and could not be returned. A clock that stepped back by 90 s gave `/events` status 410. After a key change, blocks before a gap were `too_old`. Up to half of 20,000 repeats of settled payments got `payment_expired`.

**Cause.** Replicas send `too_old` for a pruned block, an old query, a missing remittance and a missing proof, and five rules in the client concluded it. The fallback for a missing remittance repeated the query that had failed. `find_verdict` took a failed search for an empty one, and 8,192 of them ran at once.

**Fix.** `classify_too_old` is the one conclusion. It gives `ArchivesUnavailable` while a member has no final reply, and `SlowClock` unless f + 1 members accept a query for the latest summary that is dated 5 s before the refused ones. A statement's summary still is `too_old` if too few signers remain whatever the absent members have. `fetch_receipt` falls back to `row_receipt`. A block that some replica has but none can prove is `UnprovableBlock`. A failed search leaves the payment unknown, and a client runs 32 at a time, outside the request's timeout. With them inside it, 7,840 of the 20,000 repeats ended as `unknown`.

**Cost.** While a member is down, reads of pruned data exit with 5 instead of 4. A conclusion costs a query to each member, once in 10 s.

**Test.** `crates/client/tests/pruning.rs`, and `a_failed_search_for_an_expired_payment_leaves_it_unknown`.

## Events below a gap

After a key change no proof crosses a gap, and only a `proven_feed` has events, so a feed with events stopped although every archive had the blocks.

**Fix.** After `too_old`, the client asks for the page without its proof, and takes the rows that f + 1 members share, as it does without events. A terminal of 0.5.0 would take such a page for a forgery, and a replica of 0.5.0 cannot decode a new kind of query.
So one value of `row_limit`, 2^31, requests it, which that replica takes for the maximum.

**Cost and limits.** A further query to all members for each such page. It needs f + 1 members of 0.6.0 that have the blocks; at most f could be a forger's.

**Tests.** `test_events_below_a_gap_stay_readable_after_key_changes` and `rows_without_a_proof_need_equal_pages_of_more_than_f_members`.
