# B4104 to B4107: gaps in the checks of repeats and originals

**Found by** a model that tested the clients and had not written them, by reading the code.

| Id | Symptom | Cause | Fix and cost | Test |
|---|---|---|---|---|
| B4104 | A return's repeat with a later date got `ACSC`, but its record kept the first date. So the same bytes could later get `RJCT`, or debit a newer credit with that `TxId`. | [B1801](b1801-b1803-regressions-of-returns.md) remained where the repeat is malformed or its credit is not found, since no request is sent then. | An imported verdict renews the record first, and cannot pay. If that fails, the status is `PDNG`. It costs one query, and one request for a later date. | `test_a_repeat_with_a_later_date_is_sent_to_renew_its_record` counts the records |
| B4105 | An enquiry with a wrong `OrgnlEndToEndId` got `ACSC`. A return would skip that comparison too. | Replicas refuse a query for many receipts with the error of its first block, and the gateway took all for pruned. | Before it skips a comparison, it asks for that receipt alone: one more query for a pruned remittance. | `test_a_refused_batch_of_receipts_skips_no_comparison`. Proxies give the refusal; we did not make unchanged replicas give it. |
| B4106 | `INV 17` could pay again after `INV17`, if an account had moved and the first block was pruned. | The status is then a conflict, and an unreadable entry counted as other content. A readable one was compared already. | It counts as a possible copy. A different payment with such an id stays `PDNG` while that record lasts. | `a_conflict_whose_entry_is_pruned_may_be_a_copy`, without real processes |
| B4107 | A file's return by `TxId` debited the earlier of two credits, if the replicas lagged behind the later one. | Only the gateway waited until correct replicas are current. | Such a file waits 5 s before its scan. | `test_a_file_waits_for_a_later_credit_with_the_same_id`, in which proxies replay earlier pages |

- Each test fails without its fix.
- A malformed copy of a transfer still renews nothing. It may have lost its acceptance time, and a record of the standard lifetime would then bind its `TxId` for a week.
- A file does not count an open reservation as a second match. That is no credit yet, and no hub has booked it.
