# B4700: The file of unpaid rows could not pay a declined row

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** With 200 ms to two of four replicas, 36 and 40 of 60 lists offered a declined row under its used reference. The corrected row then got `reference_conflict`.
- **Cause:** A row keeps its reference unless the replicas state a recorded rejection. That query named the height of the run's rejections, but a decline had none, so lagging replicas answered `reserved`.
  A rejection that a rerun had only read from the replicas had no height either.
- **Fix:** Both count towards that height.
- **Cost:** The query waits until f + 1 replicas have the block.
- **Test:** `a_declined_row_gets_its_successor_although_replicas_lag` and `a_rerun_offers_the_same_successor_although_its_last_replicas_lag`. Both fail without the fix, and the finder's script passes with it.
