# B871: A group that could not read a payment file could read its results

- **Found by** a model that tested the command line and the Python package, and had not written them.
- **Symptom:** The input had the mode 640 and another group than the payer's primary one, which could read the results.
- **Cause:** An output copied the input's mode, but not its group.
- **Fix:** It is created private, gets the input's group, and only then its mode. If the group cannot be set, it keeps the access that the input's group and others share. If the access control lists differ, it stays private.
- **Test:** `the_outputs_have_the_group_of_their_file`.
