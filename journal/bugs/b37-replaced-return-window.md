# B37: A credit after a change of the window gets the old one

- **Found by** a model that tested the connectors and had not written them.
- **Symptom:** Returns were `return_window_ended` seconds into a window of 720 hours.
- **Cause:** The change and the credit were ordered by ledger time, which consecutive blocks share.
- **Fix:** Rules version 4 records the change's position. A strict comparison of times would give an earlier credit the longer window, which can outlast the reference of its return.
- **Cost:** A new snapshot item, which only rules version 4 writes.
- **Test:** `returns::credits_at_the_ledger_time_of_a_change_get_the_window_of_their_position`.
