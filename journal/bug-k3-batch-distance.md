# K3: pruning deleted the batches of retained blocks

- **Found by:** The project's own notes named it, and a model that had not written pruning reproduced it.
- **Symptom:** After `segment_bytes` grew, `audit` exited with 6 for a retained block.
- **Cause:** Pruning assumed that a batch lies at most 8 GiB before its block, and divided that by the current segment size.
- **Fix:** The manifest records the greatest distance in segments that has occurred. For blocks of earlier releases, pruning reads every
  slot.
- **Rejected:** Summing the real lengths: 8 GiB would still be a guess.
- **Cost:** Until the history of earlier releases is pruned, the first pruning step after each start reads its slots.
- **Tests:** `larger_segments_do_not_separate_a_retained_block_from_its_batches`.
