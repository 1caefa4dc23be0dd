# B9: one second of read errors hid a block for good

- **Found by:** A model that tested storage and had not written it.
- **Symptom:** The feed stayed `too_old` after a restart, although no stored byte had changed.
- **Cause:** Any failed read marked its height as damaged, and nothing read such a height again.
- **Fix:** Damaged heights and archive files are read again at growing intervals. A start adopts every missing height whose frames are
  valid. The archive's test found another bug: after a lost block frame, a read returned a batch of the preceding block. Batches are now
  counted back from their block, and their ids checked.
- **Rejected:** Not counting `EIO` as damage: a bad sector would never be repaired.
- **Cost:** None known.
- **Tests:** `a_block_is_stored_again_once_its_read_error_ends`, `an_archived_block_is_served_again_once_its_read_error_ends`.
