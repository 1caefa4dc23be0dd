# B922: a payment's status could follow from a block that was then undone

**Found by** two models that tested recorded histories and recovery, by reading. It was not seen on real processes. The test below reproduces it in the replica.

**Symptom.** `expired`, `return_window_ended`, or a settlement in place of `needs_renewal`, for a payment that is still valid after a rollback.

**Cause.** `payment_statuses` reads the ledger with its speculative blocks. Only a status with a position was checked against the certified height, and ledger time, lifetimes and renewals have none.

**Fix.** A query that is planned while the ledger has uncommitted blocks waits until they are committed. After a rollback, or after 2 s, it is refused as `undecided`.

**Cost.** Under load a status takes up to one commit longer. While no quorum commits, a replica with a speculative block answers no status query. `test_a_timeout_is_not_taken_for_unpaid` needs those answers, and failed 5 of 12 runs. It now waits for a status before it pauses two `zyzzyva` replicas, and pauses them again if a run gets no status and so sends nothing. It passed 24 of 24 runs under load, with 3 pauses on average.

**Test.** `status_waits_for_the_commit_of_the_blocks_that_it_follows_from`.
