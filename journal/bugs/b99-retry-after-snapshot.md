# B99: a young retry was too_old after a snapshot

- **Found by** a model that checked histories under faults and had not written the code.
- **Symptom.** A replica that had just installed a snapshot refused retries of an age of 1 s as `too_old`.
- **Cause.** A block that was still to be fetched counted as pruned.
- **Fix.** Within the retention, the refusal is `not_ready`, so the terminal retries or fails over.
- **Cost.** None.
- **Tests.** `retry_of_a_request_that_a_snapshot_skipped_is_not_too_old`.
