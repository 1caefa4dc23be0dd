# B267: an archive's outage was reported as pruned history

**Found by** a model that tested the operator's procedures and had not written them.

**Symptom.** While one of f + 1 archives was unmounted, `feed --follow` and `statement` ended with `too_old`. So did `statement` while an archiving member was stopped.

**Cause.** A replica refused every failed read as `too_old`. `collect_summaries` returned any reason that f + 1 replicas gave, whatever the unreachable ones held.

**Fix.** `run_read` answers `not_ready` instead if the archive is unavailable before or after the read. `collect_summaries` does so if the replicas without a final reply could complete the certificate.

**Cost.** During an outage, blocks that the archive never held are `not_ready` too. A refused statement may wait for more replicas.

**Limit.** A read that fails before the replica has detected the outage is still `too_old`.

**Tests.** `a_statement_is_not_too_old_while_enough_signers_may_return` covers the client. The refusal of the replica has no automated test, and ran once on real processes.
