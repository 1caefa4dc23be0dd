# When votes are verified

**Problem.** At n = 31 a replica receives 60 votes for each block, and up to 100 blocks a second. All 31 replicas may share one machine.

Links authenticate the sender, so a signature matters only in a proof for a third party. That proof is the lock: a replica
verifies the proposal and one batch of 19 prepare votes, and no commit vote. The fast path of `zyzzyva` needs no vote verified.

CPU time for one block at one replica, from `crates/consensus/tests/protocols/cost.rs`: three runs on a busy 32-core machine.

| Protocol | `fast_path_wait_us` = 0 | 10 ms |
|---|---|---|
| `zyzzyva` | 324, 393, 397 µs | 65, 72, 74 µs |
| `sbft` | 545, 555, 570 µs | 328, 356, 381 µs |
| `pbft`, which ignores the wait | 389, 399, 446 µs | 328, 422, 437 µs |

The race thus costs `zyzzyva` five times the CPU and twice the messages, and saves the wait whenever one vote is late.
`sbft` has few messages but no less CPU, because a collector's certificate is not authenticated by the link.

**Rejected: no commit vote after a fast commit, in a race.** A replica that misses one prepare vote needs a quorum of commit
votes. If the others sent theirs only on seeing its own, one lost packet would cost it a further delay. With a wait, that is the rule.

**Invalid signatures.** A failed batch is verified one by one, and the instance then ignores the sender. A faulty member can
cause that once for each epoch.
