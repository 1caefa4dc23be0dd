# B196: Reruns of a message could fill the reference table

- **Found by** a model that tested the fix of B182 and had not written it.
- **Symptom:** Each rerun renewed the record of every RJCT, up to 32 times in a window. Each renewal uses capacity, so new payments could get `reference_table_full`.
- **Cause:** A run could not see whether the ledger had a record, so it always sent a request.
- **Fix:** The plan reads the records (B187). It sends no request if one lasts until the message is too old to be sent.
- **Cost:** None. A message with a later `CreDtTm` still renews the record, because its RJCT must last longer.
- **Test:** `deliveries::only_a_later_message_renews_the_record_of_a_rejection`.
