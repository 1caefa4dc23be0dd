# B247: a history test loses a port to another process

**Found.** By CI on a machine that ran other clusters: a replica of `test_spare_space_of_one_peer_suffices_for_the_remittances` ended at its first start with `Address already in use`.

**Cause.** The history tests let `testnet` choose ports that are free at that moment. Nothing held them until the replicas started, or while a test had stopped one.

**Fix.** Each cluster of up to seven members, and so each one in CI, reserves a block of ports as the Rust tests do, below the range from which `testnet` and the lab choose. No test's limits, timing or workload changed.

**Test.** The tests in `tests/history` use the reservation. The collision itself was not reproduced.

**Cost.** None in the product.
