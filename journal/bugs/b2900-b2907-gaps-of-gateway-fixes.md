# B2900 to B2907: gaps and regressions of the gateway's fixes

**Found by** a model that tested the fixes of [B814](b814-return-of-another-credit.md), [B818](b818-spelling-of-an-id.md) and B2700 to B2711, and had not written them.

| Id | Symptom | Cause | Fix and cost | Test |
|---|---|---|---|---|
| B2900 | After a new tag key, `INV17` paid again after `INV 17`. | A claim of other content under another key is incomparable, and only a conflict was followed. | Both lead to the claim's entry, for one more query. | `test_other_spaces_are_compared_with_a_terminals_transfer_and_under_a_new_tag_key` |
| B2901 (regression) | `INV 17` stayed `PDNG` if a terminal's unrelated transfer had the reference `INV17`. | Every incomparable record counted as a copy. | Its entry is read. It counts if it has the content, or the same accounts and amount, or cannot be read. | The same |
| B2902 (regression) | Under rules version 5, a late copy of a settled instant payment got `RJCT` if its acceptance time was malformed. | It then has only a day, which never equalled the first one's time. | The time must precede that day in the ledger's zone. | `test_an_invalid_payment_does_not_get_the_status_of_an_earlier_use_of_its_id` |
| B2903 | With a full table, ids settled without their claims, and their copies paid again. | A record expired between the two requests. | Without a claim, only a repeat is sent. | `only_a_repeat_is_sent_without_its_claim` |
| B2904 | After midnight, a standard fallback with other spaces paid yesterday's instant payment again. | The lookups had no date, so yesterday's retained records did not answer them. | They have the transaction's day if that is past. They then search for dropped records too. | `test_a_respaced_fallback_does_not_pay_after_midnight` |
| B2905 (regression) | Beside one distant replica, half of 1,200 returns by `TxId` stayed `PDNG`. | Each waited for all replicas, although none ran 0.5.0. | A replica of 0.6.0 denies an earlier credit with another code, and only that of 0.5.0 causes the wait. | `test_an_upgraded_replica_denies_an_earlier_credit_with_its_own_code` checks the code, not the time |
| B2906 (regression) | A file of returns that 0.5.0 had begun was refused. | The checks of B2700 and B2711 preceded the lookup of the return. | A return that has settled passes them. An unpaid one still needs its correction. | `test_a_return_obeys_the_original_group_of_its_message_and_a_malformed_date` |
| B2907 | A settled `TxId` of 35 characters got `RJCT` with two added spaces. | It was too long for a reference, so nothing was looked up. | Such an id is looked up without its spaces. | `test_a_copy_whose_id_is_invalid_by_its_white_space_is_not_rejected` |

Each test fails without its fix.
