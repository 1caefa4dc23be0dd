# B135: an interrupted backup hid missing payloads

**Found.** By a model that retested the late custody fixes and had not written them. A member restored a backup whose last run had been
interrupted. It was healthy at once, and one replaced disk then lost remittances.

**Cause.** B120's fix trusted the marker's write count, but `rsync` copies the marker before the files.

**Fix.** The marker also holds the total length of the payload files. If a listing measures another length, the member checks all
payloads before it counts as healthy. Checking them at every start was rejected: each restart would lower the fault margin for as
long as reading the whole history takes.

**Cost and limits.** One `stat` for each payload file in a listing. A crash between a write and its marker, or a restore with
`rsync`'s numbered copies, also causes the full check.

**Block files.** The listing took each block file for complete, so a backup of one from before its gap was filled went unnoticed until the scrub. Reading the index of
every file at each start would take hours for years of history. Instead, a file that lacks heights now lies in a directory that ends with `-partial`, and the complete
one gets a new path. The listing reads each bucket that has only such files. A partial file of release 0.3.0 or earlier has no such mark.

**Tests.** `a_current_marker_without_its_payload_files_resets_the_complete_heights`,
`an_outdated_block_file_of_a_restored_archive_is_found_without_the_scrub`.
