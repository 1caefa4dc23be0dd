# B84: the dashboard showed unknown values as known

- **Found by** a model that tested the dashboard and had not written it.

| Symptom | Cause | Fix |
|---|---|---|
| A replica that returned into a stall showed no lag and an old protocol | Its own height was the reference | Unless it is ready, the highest claim is, and the protocol is `unknown` while it trails that |
| A member that was down lagged by the whole ledger | No claim counted as height 0 | The lag is empty, and NaN in the metrics |
| The chart drew across a pause | Neighbouring samples were always joined | Lines and bands end at a gap of over 3 s |
| A gap row printed `null` | It has no tip mode | A dash |
| A truncated `switches.json` left no gap row | It counted as a missing file | It starts a gap at epoch 1 |

- **Cost.** A liar can inflate the lag on the dashboard of a replica that is not ready. In a stall, f + 1 claims may not exist.
- **Tests.** The last three of `python/tests/test_dashboard.py`, and `the_timeline_marks_the_epochs_of_a_truncated_file`.
