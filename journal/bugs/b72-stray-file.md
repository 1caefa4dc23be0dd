# B72: a file with a numeric name stopped the archive

- **Found by:** A model that tried faults from other systems' public reports.
- **Symptom:** With `20270108.sha256` in the archive, archiving, pruning and the audit failed.
- **Cause:** Every numeric stem was taken for a subdirectory.
- **Fix:** Only directories and files with the archive's name format count.
- **Cost:** None known.
- **Tests:** `files_with_numeric_names_are_ignored`.
