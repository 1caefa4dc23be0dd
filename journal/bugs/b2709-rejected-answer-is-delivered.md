# B2709: A rejected camt.029 was delivered by a gateway of 0.5.0

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** One with a repeated element got `RJCT` from a new gateway, and `ACTC` from an old one.
- **Cause:** The fix of [B1525](b1525-rejected-bytes-settle-at-old-gateway.md) covered only payments and returns.
- **Fix:** A recall or its answer with such a fault is `PDNG`. It may have no reference under which a rejection could be recorded.
- **Cost:** It never gets a final status.
- **Test:** `test_a_recall_that_may_be_delivered_in_another_form_is_not_rejected`, which fails without the fix.
