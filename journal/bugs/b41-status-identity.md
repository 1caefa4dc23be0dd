# B41: `status --wait` succeeded for a dead replica

**Found by.** A model that tested the operator's tools and had not written that code.

**Symptom.** Two homes had one operator address. The second replica exited, and `status --home` printed the first one's "ready".

**Cause.** The answer was not compared with the home.

**Fix.** `status --home` compares the cluster id, and the bank if it may read the home's key file.

**Cost.** None.

**Test.** `test_status_does_not_accept_another_replica_on_the_port`.
