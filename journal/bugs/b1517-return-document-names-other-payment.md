# B1517: A pacs.004 that named another payment arrived as a message

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** It returned a payment with a UETR, and its only name of the original was another payment's `TxId`.
- **Cause:** The receiver skips `OrgnlTxId` beside a UETR, which the ledger lacks, and required no other name.
- **Fix:** Such a document must have the UETR or the position.
- **Cost:** None: a gateway or a file finds such a credit in no other way.
- **Test:** `test_a_return_that_names_a_credit_with_a_uetr_only_by_an_id_is_substituted`.
