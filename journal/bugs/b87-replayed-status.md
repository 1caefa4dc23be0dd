# B87: A replayed status reports unpaid rows as settled

- **Found by** a model that tested the connectors and had not written them.
- **Symptom:** A liar replayed last month's statuses, and this month's equal file was "settled by an earlier run".
- **Cause:** A receipt of any age was accepted at the position that one replica named.
- **Fix:** That of B21: f + 1 replicas must name the position.
- **Cost:** That of B21.
- **Test:** `reference_window::one_replica_neither_revives_nor_hides_a_settlement`.
