# B291: a correct leader is barred as slow on a stable network

**Found by** a sweep of the simulator: seed 1504005629 with `--replicas 4`, at 1ac8409. Its plan fails at 0341eb4 too.

**Symptom.** After jitter, delayed batches, a wiped disk and a compromised leader, correct member 3 is barred for `SlowForMajority` once the network is stable.

**Open.** The cause is not traced, so the checker may be wrong instead. No fix was tried, and it was not run on real processes.

**Test.** `correct_leader_is_not_barred_after_the_network_stabilizes` is expected to fail.
