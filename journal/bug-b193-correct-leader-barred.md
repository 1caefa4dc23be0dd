# B193: a correct member is barred as slow (open)

**Found by** a sweep of the simulator.

**Symptom.** At 580feac, seed 1204070926 with `--replicas 4` bars member 3 for `SlowForMajority` on a stable network, under `hotstuff2:coded`.

**Cause.** Not traced.

It has no fix and no test yet.
