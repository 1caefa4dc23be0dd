# B199: the simulator lets a repaired process lie once more

- **Found by** a sweep of the simulator: seed 1207076642 with `--replicas 7`, at e0f9fe47.
- **Symptom.** 250 µs after its restart on an empty disk, a repaired member acked a liar's compact batch that no replica had verified.
- **Cause.** An error in the simulator, not in the replica. The ack has the constant lane status of `create_false_acks`, so the Byzantine
  wrapper sent it. The simulator started the new process before it withdrew the member's faults, and the wrapper reads them only at
  its start and at each poll. A busy CPU delayed the first poll by one tick, and the batch arrived in that tick.
  Later commits changed the timing, so the plan passed without a fix.
- **Fix.** The faults are published before the step restarts the process. With only that change, the plan passes at e0f9fe47.
  A key replacement already withdrew them first.
- **Test.** `repairs::repaired_process_does_not_ack_a_former_colluder_blindly` failed with the same violation before the fix.
- **Cost.** None.
