# B2000, B2001, B2300, B2602: false reports about intact history

**Found by** models that ran the production scenario, audits and the history checker. No data was affected.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| B2000 | Deleting segments below `start_height` was logged and counted as a loss. | The listing compared with the whole inventory. | It reports only from that height on. | `deleted_segment_below_the_start_height_is_not_reported` |
| B2001 | A restart during an upload logged a damaged segment. | Only the first of its three files existed. Nothing was attested, since a height is recorded only after all are read back. | An unrecorded segment without its last file is logged as an interrupted upload. | `test_search_is_unaffected_by_a_partly_uploaded_later_segment` checks the log. |
| B2300 | An audit beside a starting replica exited with 1. | The start shortened a log file between the audit's look at its length and the read. | A file that has shrunk is read again. | `file_that_shrinks_during_its_read_is_read_again` |
| B2602 | `archive restore` exited with 5 for a `pending` segment below an archived one. | Uploads run in parallel, and only `archive status` waited for them. | It waits for up to 30 s too. | None; the order of uploads is a race. |

B2602 also showed the newest segment as `missing`, once in 112 commands. The code shows one cause; the original run was not repeated. A segment's `.share` file is named before its `.blocks` file, and an upload that listed it in between failed and left it to the repair.
A reader of a running data directory now skips a pair whose `.blocks` file is staged: `segment_is_not_listed_between_the_renames_of_its_files`, which fails without that.
