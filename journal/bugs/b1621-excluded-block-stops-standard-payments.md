# B1621: An excluded block stopped all standard ISO 20022 payments

- **Found by** a model that tested these fixes and had not written them.
- **Symptom:** After the activation of rules version 6, every new standard pacs.008 stayed `PDNG` if the last two days had a lost and excluded block.
- **Cause:** The search of [B810](b810-uetr-settles-again.md) failed at any gap, although nothing ever fills an excluded one.
- **Fix:** It passes over excluded blocks, as over pruned ones. The other searches followed with [B1802](b1801-b1803-regressions-of-returns.md).
- **Cost:** The repeat of an instant payment in such a block pays again, if its record was dropped early too.
- **Test:** `test_a_standard_payment_settles_although_the_searched_period_has_lost_blocks`.
