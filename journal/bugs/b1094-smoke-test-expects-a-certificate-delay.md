# B1094: The smoke test expected a wait for the certificate in every phase

- **Found by** CI, once.
- **Symptom:** In a phase that ran only `leaderless`, the stage `certificate` had a mean of 0.
- **Cause:** With early receipts, a replica signs and certifies a block in one step, so that stage is 0. This follows from the code; the log does not show the mode. The measurement is valid, and the assertion was wrong.
- **Fix:** Each phase must spend time in `block_sync`, and the run in `certificate`. The workload and the other assertions are unchanged.
- **Test:** `smoke_scenario_passes_with_every_request_saved`.
