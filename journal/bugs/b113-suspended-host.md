# B113: a replica answers from its old state after its host was suspended

**Found by** a model that tested the core and had not written it, with an emulated suspension.

**Symptom.** 20 s after a payment's receipt, the replica called its reference unused.

**Cause.** The age of the state was measured with `CLOCK_MONOTONIC`, which stops during a suspension.

**Fix.** The node uses `CLOCK_BOOTTIME`. A frozen virtual machine may stop that too, so a forward step of the wall clock by over 1 s also
makes the replica stale, within the 50 ms between two samples.

**Cost.** After such a step, queries are `not_ready` until the next own batch is certified. A model that tested the fix found that an idle
replica took 27 s for that, so the step now ends idleness (`idle_replica_is_soon_current_after_a_small_step_of_its_clock`).

**Test.** `replica_is_not_current_after_a_suspension_of_its_host` covers the step. No test suspends a host.
