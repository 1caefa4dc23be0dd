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

**Open.** A member that answers just after each timeout still delays the blocks that it is asked for, since batches are not hedged.

**Tests.** The plan `withholders-keep-replicas-behind-970017`, and `later_fetch_does_not_wait_for_an_owner_that_has_left_a_request_unanswered`.
`late_batches_do_not_delay_the_catch_up_by_a_timeout` is expected to fail: with two such members of seven, one catch-up takes 1.33 s instead of 0.28 s.
