# B30: A settled pacs.008 turns into RJCT

- **Found by** a model that tested the connectors and had not written them.
- **Symptom:** After the creditor's IBAN was added to the map, a rerun replaced `ACSC` with `RJCT`.
- **Cause:** The map decides the accounts, so one transaction became two payments under one UETR.
- **Fix:** The run stops if the settlement of a UETR differs only in its accounts, or has no receipt. That needs no results, so it covers a second delivery. `ACSC` would be wrong for a UETR that was reused with another IBAN.
- **Cost:** The message's other transactions wait until the map is restored.
- **Test:** `test_iso_20022.py`, `test_a_changed_map_does_not_reject_a_settled_transaction`.
