# B81: Results ignore the umask

- **Found by** a model that tried failures known from other systems, and had not written the code.
- **Symptom:** A second user of the group could not rerun a file.
- **Cause:** Temporary files have mode 600.
- **Fix:** Results and reports get the input's permissions for others, less the umask, so a private file's results stay private.
- **Cost:** None.
- **Test:** `reruns::the_results_are_as_accessible_as_their_file`.
