# B1094: The smoke test expected a wait for the certificate in every phase

- **Found by** CI, once.
- **Symptom:** In a phase that ran only `leaderless`, the stage `certificate` had a mean of 0.
- **Cause:** That stage starts at the replica's own signature, so it is 0 if a peer's has arrived before. The measurement is valid, and the assertion was wrong.
- **Fix:** Each phase must spend time in `block_sync` or `certificate`, and the run in `certificate`. The workload and the other assertions are unchanged.
- **Test:** `smoke_scenario_passes_with_every_request_saved`.
