# B208: A later message got an RJCT that the ledger no longer held

- **Found by** a model that read the code as a tester, and reproduced in a model of the ledger by the model that fixed it.
- **Symptom:** A rejected UETR returned to its path in a new message, after the window and during a suspension. The pacs.002 said RJCT, although a delivery of that message to another path could pay it.
- **Cause:** The position of the earlier rejection counted as a record, whether or not the run had renewed it.
- **Fix:** If the renewal fails, a rejection from before the message's earliest delivery is PDNG. The results keep it, so no rerun pays it.
- **Cost:** Such a transaction gets its RJCT only from the rerun.
- **Test:** `deliveries::a_later_message_is_pending_until_its_earlier_rejection_is_recorded_again`.
