# B267: an archive's outage was reported as pruned history

**Found by** a model that tested the operator's procedures and had not written them.

**Symptom.** While one of f + 1 archives was unmounted, `feed --follow` and `statement` ended with `too_old`. So did `statement` while an archiving member was stopped.

**Cause.** A replica refused every failed read as `too_old`. `collect_summaries` returned any reason that f + 1 replicas gave, whatever the unreachable ones held.

**Fix.** `run_read` answers `not_ready` instead if the archive is unavailable before or after the read. `collect_summaries` does so if the replicas without a final reply could complete the certificate.

**Cost.** During an outage, blocks that the archive never held are `not_ready` too. A refused statement may wait for more replicas.

**Second fix.** A model that tested the clients and had not written them ended the feed in 7 of 10 outages, by reads within the 100 ms before the next probe. `read_archived` now checks the volume before it marks a height as unreadable, and the same script ended it in 0 of 10. The new test then still failed in 1 of 40 runs, so the background file check and bucket update, which also remove heights, check the volume too. Comparing `get_failed_read_count` in `run_read` would miss later reads of the marked height, which count no failure. A file that is lost on a mounted volume is still `too_old`.

**Limit.** By the code, an outage that ends between the failed read and that check goes undetected. Reads of payload files make no such check.

**Tests.** `a_statement_is_not_too_old_while_enough_signers_may_return` covers the client, and `a_failed_read_distinguishes_an_outage_from_a_lost_file` the store. The refusal of the replica has no automated test, and ran once on real processes.
