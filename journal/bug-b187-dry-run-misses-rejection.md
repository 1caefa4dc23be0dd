# B187: a dry run misses a recorded rejection (open)

**Found by** a model that tested the clients and had not written them.

**Symptom.** `--dry-run` of a second delivery says `pay`, and the real run rejects the transaction.

**Cause, by reading.** Reference statuses do not show recorded rejections.

It has no fix and no test yet.
