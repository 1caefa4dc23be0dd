# B148: A lookup of a pruned settlement timed out after the window was lengthened

- **Found by** a model that tested the clients and had not written them, by reading. Scripted servers reproduce it.
- **Symptom:** `look_up_reference` timed out although every replica stated the same holder.
- **Cause:** `read_agreed_status` needed f + 1 equal values of `window_us`, which grows with each block after a window is lengthened.
- **Fix:** It calls `read_reference_statuses`, which takes the window that f + 1 replicas reach.
- **Test:** `a_pruned_holder_is_confirmed_by_replicas_that_state_different_windows`.
