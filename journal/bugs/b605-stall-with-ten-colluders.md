# B605: members that withhold data kept correct ones behind

**Found by** the simulator, in seed 970017 with 31 replicas and ten colluders. A model that had not written the code traced it, and showed it on ten real processes.

**Symptom.** Replicas that are 200 ms from the others were `catching_up` for 40 to 47% of the time, with three withholders of ten and `retention_us = 0`.

**Cause.** The lanes' fetcher lowers a peer's `reliability` also when it has merely evicted a batch, so the download could not tell correct peers from silent ones. Each request for batches
to a withholder stopped execution for a whole timeout. And while only batches were missing, nothing was downloaded until the replica was 2 s behind.

**Fix.** A peer with a request that has timed out and is still unanswered ranks last, and is asked for no batches while another peer serves them. That ends with its late response, or after 120 s.
The download begins once a peer has claimed the next block for two round trips. The two distant replicas were then `catching_up` for 1% and 3% of one run.

A model that tested recovery found the same mistake in the repair of shares: each round of 512 blocks waited 2 s for the same silent owner, so the repair was slower than the ledger.
Fetches of payloads now ask such a peer last, also as an owner.

**Cost.** A correct peer that has lost a request, as in a restart, supplies no batches for up to 120 s, and its shares are decoded meanwhile. A download can duplicate batches that the lanes deliver late.

**Late answers.** A member that answered just before or after each timeout still stopped execution for that long. Now the request that the next block waits for also goes to an idle peer,
after two round trips and 100 ms, or twice the median response time. With two such members of seven, a catch-up takes 0.36 s instead of 1.33 s, against 0.28 s without them.
That can repeat one request's bytes. Each further copy waits longer, since the own link may be the slow one.

**A wait at every gap.** A change of timing made the plan `snapshot-fetch-outlasts-its-interval-2` fail, as one of its 16 next seeds did before. A distant replica waited two round trips for the lanes at each evicted batch,
although it already had that block's metadata, and so stayed 2 s behind. It now downloads such a block at once. All 16 seeds pass, after at most 621 blocks instead of 1,462. [B1554](b1554-downloads-on-saturated-links.md) limits both downloads.

**Tests.** The plans `withholders-keep-replicas-behind-970017` and `snapshot-fetch-outlasts-its-interval-2`, `later_fetch_does_not_wait_for_an_owner_that_has_left_a_request_unanswered` and `late_batches_do_not_delay_the_catch_up_by_a_timeout`.
