# B272: a test resumed a lab run before the killed one had exited

**Found by** a model that ran the tests on an overloaded machine. `hosts_merge_into_one_report_after_one_is_killed_and_resumed` failed once with "another run is using".

**Cause,** by reading. The test waited for the killed lab's replicas to end, but not for the lab itself, which holds the lock of the directory until its last thread exits.

**Fix.** The test also waits for that process. Its limits, workload and assertions are unchanged. The race was not reproduced.

**Cost.** None in the product.
