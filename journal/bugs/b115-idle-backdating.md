# B115: a faulty member back-dates receipts in an idle cluster

**Found by** a model that tested the core and had not written it.

**Symptom.** A member omitted the clock readings from its batch. The request in it got a ledger time 9 s before its creation, so it is
in the statement of an earlier period. Balances and the order are right.

**Cause.** In an idle cluster only the carrying lane supplies readings, and a request could execute 10 s before its creation time.

**Fix.** In rules version 4, a request that is over 2 s ahead of ledger time gets no entry, and is refused as `busy`: 1 s for its terminal's clock and 1 s for
ledger time's lag. The creation time is the one input that the lane cannot choose. The rule also covers the first blocks after an outage or a stall.

**Cost.** A terminal whose clock is 2 to 10 s ahead waits until ledger time is within 2 s, and each of its attempts is ordered. So does every terminal
while most replicas' clocks are that far behind. The manual requires clocks within 1 s.

**Second fix.** A faulty lane could still hold a request, and order it later with the time of its creation, so a payment settled after its deadline by the clock.
Only voters can see that. In rules version 5, a cut has a [timestamp](../../docs/ledger-time.md#the-cuts-timestamp) that they check, and a block with requests is at most 1 s behind it.

- Proposer and voters use the median of all members' clocks, from `Progress` messages. With their own clocks, ten liars and one fast clock could force a cut, and 11 wrong clocks would stop all votes.
- The timestamp raises ledger time. Dropping the requests of a block that lags would drop all of them on links where every batch queues for seconds.
- The permitted age includes a timeout that backs off, so a slow network costs view changes, and does not stop the log.
- It replaces the rule by which f + 1 lanes witnessed a stall (last in e99b4fea). The readings stay, for lookups and for a time that is nearer than 1 s.

Its cost: liars and wrong clocks that together are a majority can now stop the votes, where before they stopped only ledger time. A round header grows by 8 bytes, as does a cut.

| Other design | Why not |
|---|---|
| Requests wait if their block has too few readings | The lane can carry readings that it has kept. They are new to the replicated state, however old. |
| Exempt blocks with batches of half of the lanes, so that fast terminals do not wait under load | A faulty leader can hold back those batches too. |
| Readings from the leader | It may be the faulty member. |
| Replicas withhold acks and votes until a batch's readings are current by their clocks | Colluders can void their own readings in the same cut, so a voter must demand 26 of 31, or wait for a block of heartbeats. |
| Replicas withhold only acks, as for [oversized operations](b42-large-entries.md) | A batch with f + 1 acks must stay votable. So f liars need one member with a slow clock, and ledger time is to tolerate 15 wrong clocks. The readings that colluders void remain too. |
| An idle cluster always orders heartbeats first | Every request after a pause would take two blocks. `requests_after_a_pause_are_as_fast_as_before_and_get_the_current_time` allows 10 ms more than one. |

**On an unstable network no rule bounds the lag.** A cut's batches fix its ledger time. Once a quorum has prepared it, some replica may have committed it, so every
later view must commit it unchanged, however late. That does not rule out a fix for stable networks. In the simulator, the first f members of `pbft` sent proposals and prepare votes to
only a quorum, and no other consensus message. The largest lag from ledger time to a block's first correct signature was 148 ms, at n = 4, 10 and 31.

**Tests.** `faulty_lane_cannot_back_date_a_request_in_an_idle_cluster` failed before the fix. `request_executes_once_ledger_time_is_within_two_seconds_of_its_creation`
has the edge. `faulty_lane_cannot_date_a_delayed_request_at_its_creation` has the second rule, and
`faulty_lane_and_leader_cannot_choose_the_time_of_a_delayed_request` the whole attack in the simulator.
