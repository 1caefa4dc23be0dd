# B2900 to B2903: gaps and regressions of the fixes of B818 and B2706

**Found by** a model that tested the fixes of [B818](b818-spelling-of-an-id.md) and [B2706](b2706-invalid-payment-gets-earlier-acsc.md), and had not written them.

| Id | Symptom | Cause | Fix and cost | Test |
|---|---|---|---|---|
| B2900 | After a new tag key, `INV17` paid again after `INV 17`. | A claim of other content under another key is incomparable, and only a conflict was followed. | Both lead to the claim's entry, for one more query. | `test_other_spaces_are_compared_with_a_terminals_transfer_and_under_a_new_tag_key` |
| B2901 (regression) | `INV 17` stayed `PDNG` if a terminal's unrelated transfer had the reference `INV17`. | Every incomparable record counted as a copy. | Its entry is read. It counts if it has the content, or the same accounts and amount, or cannot be read. | The same |
| B2902 (regression) | Under rules version 5, a late copy of a settled instant payment got `RJCT` if its acceptance time was malformed. | It then has only a day, which never equalled the first one's time. | The time must precede that day in the ledger's zone. | `test_an_invalid_payment_does_not_get_the_status_of_an_earlier_use_of_its_id` |
| B2903 | With a full table, ids settled without their claims, and their copies paid again. | A record expired between the two requests. | Without a claim, only a repeat is sent. | `only_a_repeat_is_sent_without_its_claim` |

The two Python tests fail without their fixes.
