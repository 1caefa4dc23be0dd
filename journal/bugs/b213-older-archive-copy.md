# B213: the audit of an older archive copy failed

**Found by** a model that tested the operator's tools and had not written them.

**Symptom.** After the documented `rsync`, the replica archived and pruned further blocks. The audit of the intact copy then exited with 5, like that of a copy with a hole.

**Cause.** The audit continued from the copy's last block into `data/`, and reported the pruned blocks between them as missing.

**Fix.** Those blocks are reported as `first_uncopied_height`, and the audit passes. They are still missing if the directory is empty, if it is the replica's own archive, or if the replica has none.
The same holds for the pruned blocks below `archive_start_height`, which made every audit of a copy fail. The audit of the replica itself still reports those: its operator's setting must not hide them from an auditor.

**Tests.** `test_older_copy_of_an_archive_passes_unless_it_replaces_the_archive`, `test_copy_of_an_archive_needs_no_block_below_its_start_height`.
