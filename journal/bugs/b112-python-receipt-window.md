# B112: Python accepted an earlier window's receipt for a request

**Found by.** A model that tested the clients and connectors and had not written them, from reading.

**Symptom.** `Cluster.verify_receipt(json, request)` accepted last month's settlement of a standing order for this month's request.

**Cause.** That of [B19](b19-stale-reference.md), offline.

**Fix.** Another request's transfer counts only if the submission of this `Request` has returned it. The first fix compared the times with
the genesis's window, and another tester broke it by shortening the window.

**Cost.** A repeat that is restored from bytes must be submitted again before the first receipt verifies for it.

**Test.** `test_an_equal_settlement_is_the_result_only_of_a_request_that_repeated_it`.
