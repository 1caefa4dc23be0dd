# B185: the advice for a pending transaction pays it twice (open)

**Found by** a model that tested the clients and had not written them.

**Symptom.** A transaction to a suspended bank got `PDNG`, but the command said that a rerun does not send it. A new UETR and a rerun paid 1,000 instead of 500.

**Cause, by reading.** The command's report does not check `is_recorded_rejection`.

It has no fix and no test yet.
