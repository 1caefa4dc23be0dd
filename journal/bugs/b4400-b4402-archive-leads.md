# B4400 to B4402: three faults beside the archive

**Found by** a model that tested the operator's tools and had not written them. It gave them as leads.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| B4400 | One damaged `data/key-changes.json` or `genesis.changes.json` stopped the upload and the next start. | Both files had to be valid. | An invalid file is ignored if the other is valid and as long, and the replica rewrites it at its next start or change. | `test_damaged_file_of_key_changes_is_replaced_from_the_other` |
| B4401 | `find-payment` exited with 1 beside an upload. | The search for the period's end read a segment above the data directory's last block, whose `.blocks` file was still absent. | An unreadable segment above that block is no later block. | `test_search_is_unaffected_by_a_partly_uploaded_later_segment` |
| B4402 | By the code, excluding a lost `partial` batch of 0.4.0 did not resume pruning. | As in [B2800](b2800-b2804-excluded-shares.md), one block without its payloads withheld its whole segment. | Only its own height is withheld. | `partial_batch_without_payloads_leaves_the_rest_of_its_segment_archived` |

Each test fails without its fix. B4402 was not run on real processes.

B4400's fix is narrow on purpose. A file of another length may have had a later change, and a start without it would trust retired keys. That still stops the start, with the file's name.
