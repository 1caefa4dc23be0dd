# B5300: five unreadable archived files failed every offline search

- **Found by** a model that tested the fix of [B5000](b5000-unreadable-file-fails-every-search.md) on real processes and had not written it.
- **Symptom.** `find-payment` exited with 1 while five archived files could not be read, although the data directory had every block. That was a regression of B3202's fix.
- **Cause.** The fifth read error ended the search before it knew whether the result depended on those files.
- **Fix.** The search then reads no further footer, and finds the archive's last block from the listing.
- **Test.** `test_search_needs_no_archived_file_of_blocks_that_the_data_directory_has` now also breaks all files, and fails without the fix. The finder's script passes.
