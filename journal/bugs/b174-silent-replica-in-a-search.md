# B174: a search of pruned blocks waits for a silent replica at each step

**Found by** a model that tested the clients and had not written them.

**Symptom.** A pacs.004 with an unknown UETR took 60 s with one replica paused.

**Cause.** `too_old` needs a result of every replica, since any one may hold an archive. The search for the end of a gap polls once for each probe, and each poll
waited for the query timeout, or for the connection's 10 s.

**Fix.** A replica that has run into either timeout gets 250 ms in the polls of the next query timeout. A final reply ends that. The home replica's reply is still required.

The first draft noticed only the query timeout, and its test passed without it, because both timeouts were 10 s there.

**Cost.** For one query timeout after it resumes, a replica that needs over 250 ms is not awaited, and its archive may be missed.

**Tests.** `a_search_of_pruned_blocks_waits_once_for_a_silent_replica`.
