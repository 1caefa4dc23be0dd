# B79: A rate limit stops a payment file

- **Found by** a model that tested the connectors and had not written them.
- **Symptom:** At 50 requests a second, a run timed out after about 1,830 of 10,000 rows.
- **Cause:** The window only grew, so requests expired while they backed off.
- **Fix:** A late result shrinks the window, and no request starts while the oldest is late. An expired request is signed again if the cluster has answered others since.
- **Cost:** One late request delays the following ones.
- **Test:** `slow_service::a_run_waits_out_a_rate_limit`.
