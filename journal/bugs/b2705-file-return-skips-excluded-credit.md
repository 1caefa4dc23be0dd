# B2705: A file returned the earlier of two credits if the later one was in an excluded block

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** `transfer --file` debited the wrong account, where the gateway answered `PDNG`.
- **Cause:** The fix of [B1803](b1801-b1803-regressions-of-returns.md) covered only the query. A file scans the feed, and skipped every gap.
- **Fix:** The scan reports its highest gap, and a file with a return by `TxId` of a credit below it is refused.
- **Cost:** Such a return needs the position.
- **Test:** `test_a_credit_below_the_gap_is_returned_by_its_uetr_or_its_position`, which fails without the fix.
