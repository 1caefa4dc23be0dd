# B112: Python accepted an earlier window's receipt for a request

**Found by.** A model that tested the clients and connectors and had not written them, from reading.

**Symptom.** `Cluster.verify_receipt(json, request)` accepted last month's settlement of a standing order for this month's request.

**Cause.** That of [B19](bug-b19-stale-reference.md), offline.

**Fix.** Another request's settlement counts only within the genesis's reference window of this request. Offline, a window that a quorum has
shortened since is not known.

**Cost.** Under a lengthened window, a later repeat raises `InvalidReceiptError`, although its own `already_settled` receipt verifies.

**Test.** `test_the_receipt_of_an_earlier_window_is_not_that_of_an_equal_transfer`.
