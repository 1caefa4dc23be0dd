# B291: a correct leader is barred as slow on a stable network

**Found by** a sweep of the simulator: seed 1504005629 with `--replicas 4`, at 1ac8409. Its plan fails at 0341eb4 too.

**Symptom.** After jitter, delayed batches, a wiped disk and a compromised leader, correct member 3 is barred for `SlowForMajority` once the network is stable.

**Open.** The cause is not traced, so the checker may be wrong instead. No fix was tried, and it was not run on real processes.

**Test.** The plan stopped failing when release 0.5.0 changed the timing, and so did 150 other seeds of it. Nothing was fixed. It still runs, as `replaced_plans/correct-leader-is-barred.json`,
and fails at f09f054.
