# B2000, B2001, B2300, B2602: false reports about intact history

**Found by** models that ran the production scenario, audits and the history checker. No data was affected.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| B2000 | Deleting segments below `start_height` was logged and counted as a loss. | The listing compared with the whole inventory. | It reports only from that height on. | `deleted_segment_below_the_start_height_is_not_reported` |
| B2001 | A restart during an upload logged a damaged segment. | Only the first of its three files existed. Nothing was attested, since a height is recorded only after all are read back. | An unrecorded segment without its last file is logged as an interrupted upload. | None; only a log line changes. |
| B2300 | An audit beside a starting replica exited with 1. | The start shortened a log file between the audit's look at its length and the read. | A file that has shrunk is read again. | `file_that_shrinks_during_its_read_is_read_again` |
| B2602 | `archive restore` exited with 5 for a `pending` segment below an archived one. | Uploads run in parallel, and only `archive status` waited for them. | It waits for up to 30 s too. | None; the order of uploads is a race. |

B2602 also showed the newest segment as `missing`, once in 112 commands. That was not traced.
