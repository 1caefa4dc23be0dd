# B5401: During an upgrade, one slow replica leaves half of a bulk return `PDNG` (open)

- **Found by** a model that tested the latest fixes and had not written them.
- **Symptom:** Only the gateway's replica ran 0.6.0, and another had a round trip of 0.6 s. Of 1,000 returns by UETR, 540 were `PDNG` after 25 s. Without the delay, all settled in 1.9 s.
- **Cause:** `record_stragglers` records only a replica that is silent for a full second. So each search waits for the slow one, and a message runs 12 at once.
- **Why it stays:** No code was tried. The slow replica may be the only one that retains an earlier credit, so skipping it would widen B814, which returns the wrong credit.
- **Meanwhile:** State the position.
- **Test:** `a_slow_replica_does_not_delay_each_search_of_an_upgraded_home_replica` is expected to fail.
