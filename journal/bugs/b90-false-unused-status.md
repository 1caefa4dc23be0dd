# B90: A false `unused` pays an edited batch

- **Found by** a model that tested the connectors and had not written them.
- **Symptom:** A liar hid a batch's settlements, so an edited copy was not stopped.
- **Cause:** The statuses came from one replica.
- **Fix:** That of B21.
- **Cost:** That of B21.
- **Test:** `reference_window::one_replica_neither_revives_nor_hides_a_settlement`.
