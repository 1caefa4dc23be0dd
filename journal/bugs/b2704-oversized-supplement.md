# B2704: A message with a large supplement got `RJCT`, and then settled at a gateway of 0.5.0

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** The message's `SplmtryData` took its only transaction over the size limit.
- **Cause:** That rejection was not recorded, but 0.5.0 drops the part and pays.
- **Fix:** The rejection is recorded if the transaction carries such a part.
- **Cost:** Its correction needs a new UETR.
- **Test:** `test_the_rejection_of_an_oversized_supplement_is_recorded`, which fails without the fix.
