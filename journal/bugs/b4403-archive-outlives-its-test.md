# B4403: an archive wrote during its test's clean-up

**Found by** a model that ran the history tests on a busy machine.

**Symptom.** `test_cluster_whose_disks_are_all_full_resumes_by_pruning` passed its assertions, and then failed once with "Directory not empty". The product was not affected.

**Cause.** The harness waited only for `unshare`, whose children die shortly after it.

**Fix.** The test also waits until they have closed their standard output. Its faults and assertions are the same. The race has no test of its own.
