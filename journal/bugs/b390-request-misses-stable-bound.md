# B390: a request misses its bound on a stable network

**Symptom.** At f422d45c, `wulan lab simulate --seeds 315954..315955` fails at 21.252 s: a request of bank 2 does not settle within 8.286 s.
The run has four replicas, the adversary, a key rotation, and client ports of 20 packets a second with false notices.

**Cause.** A faulty replica dropped the request and reported a delay, which makes the terminal's rounds five times as long. After one round, the request counted as lost.
But its copy was only a hedge, and the correct replicas' ports were declining hedges. So it waited for the search, 8.08 s after its creation, while those replicas answered later requests within 30 ms.

**Fix.** A lost request goes, as a plain request, to a replica that has answered a later one, unless `busy` refusals show an overload.

**Test.** In `lost_request_goes_to_a_replica_that_has_answered_a_later_one`, the copy left after 8.5 s without the fix, and now in under 5 s.

**Sweep.** Of seeds 300000..320000, one other failed: 300281 bars correct member 2 for `SlowForMajority` in epoch 38, the symptom of
[B291](b291-correct-leader-is-barred.md). No seed failed a safety or storage check.

Seeds 300281 and 315954 both pass at 68e8b59b with early receipts. The timing has changed since, so that shows no more than the tests do.
