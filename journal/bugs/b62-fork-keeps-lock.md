# B62: A fork keeps a payment file's lock

- **Found by** a model that tested the connectors and had not written them.
- **Symptom:** After `pay_message` had returned, a rerun waited until an unrelated child exited.
- **Cause:** Closing a descriptor does not unlock it while a child shares it.
- **Fix:** `FileLock` unlocks when it is dropped, for the results and the journal.
- **Cost:** None.
- **Test:** `file_lock::a_shared_descriptor_does_not_keep_the_lock`.
