# B89: A paid row is rejected after its reference is reused

- **Found by** a model that tested the connectors and had not written them.
- **Symptom:** An `unknown` but paid row became a `reference_conflict` with a payment of the next window.
- **Cause:** The conflict was final before the age was checked.
- **Fix:** A conflict decides an unknown row only inside that row's window.
- **Cost:** None.
- **Test:** `reference_window::a_paid_row_is_not_rejected_because_a_later_payment_reuses_its_reference`.
