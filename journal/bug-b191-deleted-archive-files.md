# B191: a member without its archive files stays healthy (open)

**Found by** a model that tested the operator's procedures and had not written them.

**Symptom.** After `rm -r ARCHIVE/*` at a running member, the margin stayed 1. Replacing the other archive's disks lost over 4,000 of about 10,000 payments, in three of three runs.

**Cause, by reading.** The archive is listed only at the start and after an outage, and its hidden marker survives the deletion.

It has no fix and no test yet.
