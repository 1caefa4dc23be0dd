# B38: `feed --follow` exited while holders were unreachable

**Found by.** A model that tested the clients and had not written them.

**Symptom.** Under coded replication, with the payer's and the payee's replicas down and the others cut off, it exited with `too_old`.
Nothing was pruned.

**Cause.** A replica said `too_old` once its live peers had failed, even if none was live. The client accepted that although the home
replica had not answered.

**Fix.** A replica says `busy` while more than f peers have not denied having the payload. For the client, `too_old` is transient while the
home replica is unreachable or any replica is busy.

**Cost.** With the home replica down, a read of history that is really pruned waits for its timeout.

**Test.** `python/tests/test_unreachable_holders.py`, and `a_lasting_refusal_needs_a_weak_quorum_and_too_old_needs_the_home_replica`.
