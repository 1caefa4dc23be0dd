# B180: A paused second delivery paid an RJCT transaction

- **Found by** a model that tested the fix of K8 and had not written it.
- **Symptom:** A second delivery was stopped with SIGSTOP across the end of the window. It then paid 19,986 of 20,000 rejected transactions.
- **Cause:** The message's age was checked once, in the plan. A request's deadline counted from the status query, which shows payments but no rejections.
- **Fix:** The age is checked against each signed request's creation time too, with the margin of its validity.
- **Cost:** A run stops, with PDNG, when its message becomes too old.
- **Test:** `deliveries::a_paused_delivery_sends_nothing_after_the_rejection_has_expired`.
