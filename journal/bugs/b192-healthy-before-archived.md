# B192: a restored member was healthy too early

**Found by** a model that tested the operator's procedures and had not written them.

**Symptom.** In 12 of 30 restores the margin was 1 while up to 255 fetched blocks were only in memory. No loss was shown.

**Cause.** Custody counted each fetched block as stored until its next survey, although a pruned height waits in memory for the archive.

**Fix.** After its sync, the fill asks the store which of its heights are still absent. Those stay absent until a survey finds them archived.

**Cost.** Such a member is healthy up to 3 s later.

**Test.** `test_margin_is_lower_until_deleted_archive_files_are_written_again`.
