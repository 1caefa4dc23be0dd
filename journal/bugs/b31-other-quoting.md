# B31: Other quoting rejects a paid row

- **Found by** a model that tested the connectors and had not written them.
- **Symptom:** A remittance with trailing spaces lost its quotes, and its paid row became a `reference_conflict`.
- **Cause:** The content hash and the comparison with the receipt used the untrimmed remittance.
- **Fix:** Both trim it. The untrimmed hashes of 0.3.0 still match an unchanged row.
- **Cost:** None.
- **Test:** `reruns::a_paid_row_stays_paid_when_its_remittance_loses_its_quotes`.
