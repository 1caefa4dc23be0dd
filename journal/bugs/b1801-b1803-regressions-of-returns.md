# B1801 to B1803: regressions of the fixes for returns

**Found by** a model that tested the fixes of [B1622](b1622-large-return-never-completes.md) and [B1627](b1627-excluded-block-stops-returns.md), and had not written them. No release has them.

| Id | Symptom | Cause | Fix and cost | Test |
|---|---|---|---|---|
| B1801 | A settled return that was repeated with a later date got `ACSC`, and after the first date's lifetime `RJCT`. | The repeat was answered from its record, so no request renewed that. | Only a repeat with the same date is answered so. Any other searches for its credit again. | `test_a_repeat_with_a_later_date_is_sent_to_renew_its_record` counts the records, and fails without the fix |
| B1802 | Beside an excluded gap, one enquiry a second about an unknown UETR left 23 of 30 returns and 3 of 30 standard payments `PDNG`. | Such a lookup fails at the gap, and holds one of the gateway's 8 status batches for 12 s. Returns and standard payments need those batches. | Every search passes over excluded blocks, and answers at once: a verdict that the gap could overturn becomes `expired` or `not_comparable`. A gap that awaits its repair or a long history still delays a search, so the gateway has separate batches for five kinds of subjects. An unknown reference now counts as unused beside excluded blocks, as beside pruned ones. | `test_enquiries_whose_search_fails_delay_no_payment` and `test_a_search_for_an_unknown_or_expired_payment_ends`, which fail without the fix. The first also fails if only the batches are shared again |
| B1803 | A return by `TxId` debited the earlier of two credits if the later one was in an excluded block. | The search for the latest credit passed over every gap. | A credit below an excluded block is refused as `too_old`, unless its reference is a UUID. It was first `not_ready`, which held one of the gateway's 16 searches for 10 s. Its return then needs the position. | `search_for_a_credit_passes_over_excluded_blocks` |
