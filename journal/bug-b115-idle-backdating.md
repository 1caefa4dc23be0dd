# B115: a faulty member back-dates receipts in an idle cluster

**Found by** a model that tested the core and had not written it. **Open.**

**Symptom.** A member omitted the clock readings from its batch. The request in it got a ledger time 9 s before its creation, so it is
in the statement of an earlier period. Balances and the order are right. `validity_before_us`, 10 s, bounds the error against the creation time.

**Cause.** In an idle cluster only the carrying lane supplies readings, and nobody checks a block's time.

**Designs, not built.** Executing no request that is over 1 s ahead of ledger time would delay every terminal whose clock is ahead, which
the manual allows. Readings from the leader would fail when it is the faulty member. A sound fix has voters refuse a cut with requests
whose time is behind their clocks, which adds a condition to every protocol's vote, and needs its own liveness argument.

**Expected failure.** `faulty_lane_cannot_back_date_a_request_in_an_idle_cluster`.
