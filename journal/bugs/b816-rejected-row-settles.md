# B816: A row was reported as `rejected`, and then settled

- **Found by** a model that tested the known issues and had not written the code.
- **Symptom:** A run timed out at a replica that was cut off, and its rerun got `insufficient_funds`. Funds arrived, the replica returned, and the first request settled.
- **Cause:** The ledger does not record the rejection of a row with its own reference, so it does not bind a request that is still valid.
- **Fix:** Such a rejection counts only if its request was created a validity and a permitted lead after the run's start, and after the run's last unanswered request. Until then the row is `unknown`, and it is sent again. A request cannot execute long before its creation time, so this also holds when ledger time lags.
- **Cost:** A run with such a row takes 40 s by default. A first run cannot skip that, since another list or a single transfer may have sent the reference.
- **Test:** `a_row_is_not_rejected_while_an_earlier_request_can_settle_it`, `an_interrupt_leaves_an_unconfirmed_rejection_unknown`.
