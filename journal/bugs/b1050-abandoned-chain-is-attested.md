# B1050: an archive of an abandoned chain was complete after a restart

**Found by** a model that tested these fixes and had not written them.

**Symptom.** After a continuation from old copies, one member kept its archive. Once pruning had passed its end, a restart made it complete. `find-payment` denied a settled payment, and a peer restored the abandoned blocks.

**Cause.** The fix of B1011 kept the divergence only in memory, and compared only with retained blocks. Nothing compared a segment's parent with the previous segment.

**Fix.** The inventory records the divergence, until that height is gone from the archive or matches the data directory. Each inspection also compares a proven segment with both neighbours. While the record exists, only `audit` of the offline commands reads the home's archive, so `find-payment` reports pruned heights as missing.

**Cost and limits.** Each inspection reads two more footers and tables. An archive that was stopped until pruning had passed its end notices only once it has the next segment, and serves its blocks until then.

**Tests.** `divergence_outlasts_pruning_and_a_restart`, `segments_of_two_chains_are_not_attested` and `test_search_ignores_the_archive_of_an_abandoned_chain`.
