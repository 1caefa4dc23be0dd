# K8: RJCT is final, but the transaction may still be paid (partly fixed)

- **Found by** the project's own manual, as a known limit.
- **Symptom:** A rerun paid a transaction whose rejection the sender had been told.
- **Cause:** Reading the results dropped every rejection.
- **Fix:** A message's results keep each rejection by its reference, whatever changes in the transaction or the map. RJCT is withheld if the results cannot be written. **A delivery without those results still tries it again.** No terminal can prevent that: a rejection leaves no trace under its reference. The ledger would have to let a rejection take the reference, against its rule that only a settlement does, on which every retry of a CSV row rests. Reporting `PDNG` instead would never tell the sender of a rejection.
- **Cost:** A rejected transaction needs a new UETR or `RtrId`.
- **Test:** `test_iso_20022.py`, `test_a_rejected_transaction_stays_rejected`; its second case is expected to fail.
