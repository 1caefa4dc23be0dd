# B44: a key replacement stalled on unequal round trips

- **Found by** a model that tested keys and had not written them.
- **Symptom.** With one member down and block 1 pruned, the replica with new keys stayed at height 0, and the ledger halted.
- **Cause.** A snapshot of retired keys needs f + 1 offers, but only the better half of the peers was ever asked.
- **Fix.** Every live peer that claims such a snapshot is asked.
- **Cost.** Up to n − 1 small requests every 200 ms, until the fetch starts.
- **Tests.** `key_replacement_resumes_with_unequal_round_trips`.
