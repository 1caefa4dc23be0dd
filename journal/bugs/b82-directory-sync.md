# B82: No file is paid where a directory cannot be synced

- **Found by** a model that tried failures known from other systems, and had not written the code.
- **Symptom:** `EINVAL` from a directory's sync ended every run.
- **Cause:** Every error of that sync was fatal.
- **Fix:** "Invalid" and "unsupported" are ignored. Other errors name the sync.
- **Cost:** On such a file system a power loss can undo the rename; the references still protect unchanged rows.
- **Test:** `run::a_directory_that_cannot_be_synced_is_no_error`.
