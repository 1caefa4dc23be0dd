# B390: a request misses its bound on a stable network

**Status.** Open. The cause is unknown, and may be in the replica, the terminal or the check.

**Symptom.** At f422d45c, `wulan lab simulate --seeds 315954..315955` fails at 21.252 s: a request of bank 2 does not settle within 8.286 s.
The run has four replicas, the adversary, a key rotation, and client ports of 20 packets a second with false notices.

**Sweep.** Of seeds 300000..320000, one other failed: 300281 bars correct member 2 for `SlowForMajority` in epoch 38, the symptom of
[B291](b291-correct-leader-is-barred.md). No seed failed a safety or storage check.
