# K3: pruning deleted the batches of retained blocks

- **Found by:** The project's own notes named it, and a model that had not written pruning reproduced it.
- **Symptom:** After `segment_bytes` grew, `audit` exited with 6 for a retained block.
- **Cause:** Pruning assumed that a batch lies at most 8 GiB before its block, and divided that by the current segment size.
- **Fix:** The manifest records the greatest distance in segments that has occurred. For blocks of earlier releases, pruning reads every
  slot.
- **Rejected:** Summing the real lengths: 8 GiB would still be a guess.
- **Cost:** Until the history of earlier releases is pruned, the first pruning step after each start reads its slots.
- **Retest:** The reproduction needs over 150 segments of unexecuted batches from one outage. Replicas now keep requests queued while ledger time is stale, so it
  gets 7 to 64. It passes with the outage under 0.3.0 and the pruning after an upgrade, and with a threshold of 30 segments.
- **Tests:** `larger_segments_do_not_separate_a_retained_block_from_its_batches`.
