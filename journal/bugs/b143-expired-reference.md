# B143: A reference whose window had ended reported an unpaid row as settled

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** After an outage across the end of a window, or 10 s after it in an idle cluster, a new file's row was `settled` at the previous period's position and not paid. A row with another amount was a final `reference_conflict`.
- **Cause:** `reference` and `reference_statuses` were answered at the latest block's ledger time, which stands still in both cases. The payer sends nothing for such rows, so execution never corrected the status.
- **Fix:** A replica refuses both as `undecided` while a matching reference is held by ledger time but has expired by its own clock. Clients already repeat such a query, and it confirms a pending jump. An idle replica whose ledger time is over 1 s old first orders a block, as for a lookup.
- **Rejected:** Answering `unused` by the clock. f + 1 fast clocks would then declare a held reference free, and a paid transfer unpaid. With the fix a clock only delays an answer, and every answer is still that of the ledger.
- **Cost:** In an idle cluster such a query waits for one block, and a replica that is polled orders up to about one a second. If that replica's clock is over a second ahead, the query can wait for 2 s. During a jump's hold the query may time out; a run then sends nothing.
- **Tests:** `reference_that_has_expired_only_by_the_clock_is_undecided`, `test_a_reference_expires_in_an_idle_cluster`.
