# B190: a replica that sends one receipt per answer stalls a feed

**Found by** a model that tested the clients and had not written them.

**Symptom.** A faulty home replica answered each query with one valid receipt after 0.8 s. `feed --timeout 5` had 74 of 1,000 receipts after 60 s.

**Cause.** Each answer was valid and came before the failover, so `fetch_chunk` never asked another replica.

**Fix.** If a chunk of up to 1,000 receipts is incomplete after 1 s, `hedge_chunk` also asks each replica in turn for the missing ones, for 1 s each.
A total deadline would instead fail correct reads of large remittances.

A silent replica at first held its turn for a whole query timeout. Now the next turn starts after 1 s, and the unanswered query stays in flight.

**Cost.** A chunk that takes over 1 s has a second query in flight, and one more for each silent replica. It may transfer receipts twice.

**Limit.** Receipts that only the faulty replica stores still come at its rate. No other source exists, so a deadline could only turn the delay into an error.

**Tests.** `other_replicas_supply_receipts_if_the_home_replica_sends_one_per_answer`, `a_silent_replica_does_not_keep_the_others_from_supplying_receipts`.
Until f09f054, `the_only_holder_cannot_slow_receipts` was expected to fail. That limit still applies to waived archives and to blocks that an earlier release pruned.

## Closed

Under the agreed retention, no faulty replica is the only holder of a required block, or of a pruned one unless a quorum has waived archives. Test: `one_other_archive_supplies_receipts_if_the_home_replica_sends_one_per_answer`.
