# B173: one replica falsifies the open net positions

**Found by** the review of [unverified answers](../unverified-answers.md); the manual listed it as an exception.

**Symptom.** `net-positions` and `read_net_positions` returned whatever the home replica said.

**Cause.** Replicas answer at different heights under load, so equal answers could not be required.

**Fix.** `Client::read_net_positions` needs f + 1 equal answers. If the latest heights differ, it takes the (f + 1)th lowest of at least 2f + 1, which lies
between those of two correct replicas, and asks again for that height. The first draft could return a block before the terminal's own last receipt,
so for 1 s the client accepts no height below the home replica's.

**Cost.** f + 1 queries, and under load a second round. A silent or lying home replica adds 1 s.

**Tests.** `net_positions_include_the_latest_block_of_the_home_replica`, `net_positions_are_agreed_although_no_replicas_have_the_same_latest_height`.

## Two regressions at a given height

**Found by** a model that tested that fix and had not written it.

**Symptom.** With links of 5 and 40 ms, 6 and 10 of 40 reads at a fresh receipt's height failed with `too_early`. A height that only the home
replica's archive held was refused.

**Cause.** f + 1 refusals were final, although f + 1 correct replicas can lag behind the home replica, or prune earlier.

**Fix.** The client polls again on `too_early` until the home replica refuses too, or the query timeout passes. Accepting the home
replica's answer for a pruned block caused [B194](b194-positions-of-a-pruned-block.md), and was undone.

**Cost.** With an unreachable or lying home replica, `too_early` takes a query timeout.

**Test.** `net_positions_wait_for_replicas_that_lag_behind_the_home_replica`.
