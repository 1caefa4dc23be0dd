# B115: a faulty member back-dates receipts in an idle cluster (partly fixed)

**Found by** a model that tested the core and had not written it.

**Symptom.** A member omitted the clock readings from its batch. The request in it got a ledger time 9 s before its creation, so it is
in the statement of an earlier period. Balances and the order are right.

**Cause.** In an idle cluster only the carrying lane supplies readings, and a request could execute 10 s before its creation time.

**Fix.** In rules version 4, a request that is over 2 s ahead of ledger time gets no entry, and is refused as `busy`: 1 s for its terminal's clock and 1 s for
ledger time's lag. The creation time is the one input that the lane cannot choose. The rule also covers the first blocks after an outage or a stall.

**Cost.** A terminal whose clock is 2 to 10 s ahead waits until ledger time is within 2 s, and each of its attempts is ordered. So does every terminal
while most replicas' clocks are that far behind. The manual requires clocks within 1 s.

**What remains.** A faulty lane can hold a request, and order it later with the readings of its creation time. The receipt is then behind the true
time, but not before the request. Execution cannot tell that from a correct batch whose commit was delayed. Only voters can, by their clocks.

| Other design | Why not |
|---|---|
| Requests wait if their block has too few readings | The lane can carry readings that it has kept. They are new to the replicated state, however old. |
| Exempt blocks with batches of half of the lanes, so that fast terminals do not wait under load | A faulty leader can hold back those batches too. |
| Readings from the leader | It may be the faulty member. |
| Replicas withhold acks and votes until a batch's readings are current by their clocks | This could close the remainder on a stable network, and was not built. Colluders can void their own readings in the same cut, so a voter must demand 26 of 31, or wait for a block of heartbeats. A correct leader that judged otherwise would lose its view, and each protocol needs a new liveness argument. |
| Replicas withhold only acks, as for [oversized operations](b42-large-entries.md) | A batch with f + 1 acks must stay votable. So f liars need one member with a slow clock, and ledger time is to tolerate 15 wrong clocks. The readings that colluders void remain too. |
| An idle cluster always orders heartbeats first | Every request after a pause would take two blocks. `requests_after_a_pause_are_as_fast_as_before_and_get_the_current_time` allows 10 ms more than one. |

**On an unstable network no rule bounds the lag.** A cut's batches fix its ledger time. Once a quorum has prepared it, some replica may have committed it, so every
later view must commit it unchanged, however late. That does not rule out a fix for stable networks. In the simulator, the first f members of `pbft` sent proposals and prepare votes to
only a quorum, and no other consensus message. The largest lag from ledger time to a block's first correct signature was 148 ms, at n = 4, 10 and 31.

**Tests.** `faulty_lane_cannot_back_date_a_request_in_an_idle_cluster` failed before the fix. `request_executes_once_ledger_time_is_within_two_seconds_of_its_creation`
has the edge. `faulty_lane_cannot_date_a_delayed_request_at_its_creation` is expected to fail.
