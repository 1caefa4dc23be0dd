# B833: A transaction that had settled, or would, got `RJCT`

- **Found by** models that tested the gateway, the payment files and the upgrade, and had not written them.
- **Symptom:** An invalid copy of a settled transaction got `RJCT` once its record had expired, after a new tag key, or after the upgrade from 0.4.0. A copy of a reserved one got `AM05` at a key that could not read the reservation. A hub then pays again under a new UETR.
- **Cause:** Each lookup returned an `Option`, and `None` meant both "nothing is there" and "it cannot be told". The invalid copy's lookup read only the records, and only at lagging heights.
- **Fix:** `resolve_conflict` matches every status, for files and the gateway. An unreadable or incomparable first entry gives `PDNG`, and a reservation is awaited.
  An invalid transaction is looked up by its reference, in the history too, at the height of a read that was ordered after the delivery. It is `PDNG` if its date has expired.
  Its references are derived leniently, so that a stricter parser cannot hide a settlement. [Final negative statuses](../final-negative-statuses.md) lists the evidence for each `RJCT`.
- **Wrong first guess:** The history's answer for an expired payment can be an earlier copy's own `reference_conflict`. Taking that as a verdict rejected a settled payment, which the property test found at seed 17.
- **Cost:** A message with an invalid transaction orders one read, and each such transaction searches the history. A conflict whose first entry a key may not read is `PDNG` for that key.
- **Test:** `test_final_statuses.py` and `test_no_transaction_gets_two_final_statuses`.
