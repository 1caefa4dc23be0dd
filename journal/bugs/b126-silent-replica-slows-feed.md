# B126: A silent replica slowed every page

**Found by.** A model that tested the clients' fixes and had not written them.

**Symptom.** With the replica after the home replica paused, a feed fell from 67,000 to 3,800 rows a second.

**Cause.** Since the fix of B20, each poll waited 250 ms for the same replica.

**Fix.** A client remembers late replicas, and asks a substitute from the start until they answer in time. A faulty replica that answers
just within 250 ms can still cause that delay.

**Cost.** One more query for each late replica.

**Test.** `a_poll_asks_a_substitute_for_a_replica_that_was_late`.
