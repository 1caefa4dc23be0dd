# B2703: A rejected id settled with a space

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** `INV17` got `RJCT`, and its copy `INV 17` then settled.
- **Cause:** Only a settlement or a reservation under the other spelling counted as a copy.
- **Fix:** Any result of equal content does, also with other accounts. See [B818](b818-spelling-of-an-id.md).
- **Cost:** A correction needs an id that differs in more than its spaces.
- **Test:** `test_a_rejected_id_does_not_settle_with_other_spaces`, which fails without the fix.
