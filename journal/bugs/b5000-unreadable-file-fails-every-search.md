# B5000: one unreadable archived file failed every offline search

- **Found by** a model that tested the fix of B3202 on real processes and had not written it.
- **Symptom.** `find-payment` exited with 1 while one archived file could not be read, although the data directory had every block. That was a regression.
- **Cause.** Since B3202's fix every start has a record, so each command read the footer of the segment with the latest start, and failed at a read error.
- **Fix.** The search for a newer segment goes on past read errors, and [after five](b5300-unreadable-files-fail-every-search.md) uses only the listing. They count only if the result depends on them: the archive has no newer segment, and the data directory lacks its last block.
- **Rejected.** Treating an unreadable footer like a lost one: a passing read error would then expose abandoned blocks.
- **Test.** `test_search_needs_no_archived_file_of_blocks_that_the_data_directory_has` fails without the fix. The finder's script passes.
