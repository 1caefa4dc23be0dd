# B33: A pacs.004 ignores timing and intermediaries

- **Found by** a model that tested the connectors and had not written them.
- **Symptom:** Returns with `FrTm`, `RjctTm` or `RtrChain/IntrmyAgt1` settled at once.
- **Cause:** Only the pacs.008 reader checked them.
- **Fix:** The reader that both messages share checks them.
- **Cost:** None.
- **Test:** `test_iso_20022.py`, `test_a_return_must_match_its_credit`.
