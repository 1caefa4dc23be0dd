# B1019: an upgrade exited on a full disk

- **Found by** a model that tested the operator's tools and had not written them.
- **Symptom.** A member that had missed a key change exited with "cannot store the key changes", instead of waiting for space. Nothing was lost.
- **Cause.** `is_space_error` searched the error's sources for an I/O error, and `ChangeFileError` has its cause only in its text.
- **Fix.** It reads that cause too. Making it a source would have removed it from the messages of callers that print no chain, or printed it twice.
- **Test.** `key_changes_that_find_no_space_are_a_space_error`.
