# B2710: A settled payment got `RJCT` if its UETR was wrapped

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** So did one whose `TxId` of 35 characters had gained a space, and a delivered recall with white space inside an id.
- **Cause:** The references of an invalid copy were derived from the ids as they were written.
- **Fix:** White space is removed from a UETR and a position. An invalid id gets the lookup of other spaces that a valid one gets ([B818](b818-spelling-of-an-id.md)), and is then `PDNG`. So is a malformed recall with white space inside a name of its original.
- **Cost:** One more query for an invalid transaction with a `TxId`.
- **Test:** `test_a_copy_whose_id_is_invalid_by_its_white_space_is_not_rejected`, which fails without the fix.
