# B61: The child of a Python fork hung with its own client

**Found by.** A model that tested the clients and had not written them.

**Symptom.** While the parent had calls in flight, 1 to 5 of about 200 children hung.

**Cause.** The inherited `Cluster` had locks that the parent's threads held at the fork.

**Fix.** A child's first use copies the key history and the currency into new state, without taking a lock. It leaks inherited clients,
because dropping one wakes the parent's runtime. Afterwards none of 4,971 children of a busy parent hung. Pausing the runtime around each
fork was rejected, since tokio cannot stop its workers reliably. Locks inside libraries, such as the wait queues of `parking_lot`, remain a
hazard of any fork with threads.

**Cost.** The dependency `arc-swap`.

**Test.** `copy_after_fork_shares_no_lock_with_the_parent`. The race itself has no deterministic test.
