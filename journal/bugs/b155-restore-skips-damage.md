# B155: the documented restore skipped a damaged file

**Found.** By a model that tested the operator's procedures and had not written them. An archive file was damaged, with its size and modification time unchanged.
After a restore from an intact backup the audit still failed. Nothing was lost.

**Cause.** `rsync` compares only the size and the time.

**Fix.** The manual's restore passes `--checksum`. The backup does not: it would read both archives on every run, and copy such damage.

**Cost.** A restore reads the archive and its copy in full.

**Test.** `test_restore_replaces_a_file_whose_damage_kept_its_size_and_time` runs the commands that it reads from the manual.
