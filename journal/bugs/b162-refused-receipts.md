# B162: A run took refused receipts for pruned ones

- **Found by** a model that tested the clients and had not written them, by reading. Scripted servers reproduce the missing receipts.
- **Symptom:** After `busy` or a signer's error, or beside one position that the key may not read, a run decided rows without their receipts. A paid row with other white space could then become a final conflict.
- **Cause:** Only a timeout counted as an error, one unreadable position fails its whole query, and only the last query's error was kept.
- **Fix:** `Client::fetch_stored_receipts` omits only what is `too_old`, or `not_authorized` by itself, which it finds by bisection. Any other error stops the run before it sends anything.
- **Cost:** Up to two queries for each unreadable position and level of the bisection.
- **Tests:** `crates/client/tests/stored_receipts.rs`.
