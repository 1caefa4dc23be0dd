# B2500: a member stayed healthy for 10 ms after its first attestation

- **Found by** the simulator, in another seed of the faults of seed 5206361. A model that was checking the stored plans traced it.
- **Symptom.** A member with an emptied disk showed its first attestation, and itself as healthy, although its archive lacked the pruned blocks.
- **Cause.** The attestation makes those blocks due, but the archive's gaps were computed only every 10 ms.
- **Fix.** They are also computed in the iteration that executes the first attestation. The check is unchanged.
- **Cost.** One comparison in each iteration.
- **Test.** The plan `first-attestation-reveals-a-gap`, which failed before.
