# B186: a statement with added fields verifies (open)

**Found by** a model that tested the clients and had not written them.

**Symptom.** `verify-statement` exits with 0 although a row's `position` has added fields.

**Cause, by reading.** `read_json` misses nested unknown fields.

It has no fix and no test yet.
