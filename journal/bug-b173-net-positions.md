# B173: one replica falsifies the open net positions

**Found by** the review of [unverified answers](unverified-answers.md); the manual listed it as an exception.

**Symptom.** `net-positions` and `read_net_positions` returned whatever the home replica said.

**Cause.** Replicas answer at different heights under load, so equal answers could not be required.

**Fix.** `Client::read_net_positions` needs f + 1 equal answers. If the latest heights differ, it takes the (f + 1)th lowest of at least 2f + 1, which lies
between those of two correct replicas, and asks again for that height. The first draft could return a block before the terminal's own last receipt,
so for 1 s the client accepts no height below the home replica's.

**Cost.** f + 1 queries, and under load a second round. A silent or lying home replica adds 1 s. A height that at most f members retain is refused.

**Tests.** `net_positions_include_the_latest_block_of_the_home_replica`, `net_positions_are_agreed_although_no_replicas_have_the_same_latest_height`.
