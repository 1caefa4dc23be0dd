# B163: A forked child kept the lock of its killed parent

- **Found by** a model that tested the clients and had not written them, by reading.
- **Symptom:** A Python process forked during `pay_message` and was killed. The path stayed locked until the child ended.
- **Cause:** The child shares the descriptor, and only the parent's orderly end unlocked it.
- **Fix:** The package replaces the child's descriptors of that lock with the null device.
- **Rejected:** `fcntl` locks, which exclude neither threads nor release 0.3.0.
- **Limit:** A fork outside the interpreter that is not followed by `exec` runs no such handler.
- **Test:** `test_a_forked_child_does_not_keep_the_lock_of_its_killed_parent`.
