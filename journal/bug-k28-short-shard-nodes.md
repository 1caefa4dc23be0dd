# K28: the nodes of the shard tree have 16 bytes (open)

**Found by** the models that designed the [coded formats](coded-formats.md), by analysis. Nobody has computed a collision.

**Effect.** With 2^64 hashes for each request, a terminal can find two shards under one root. With a faulty owner, some sets of shards then decode to its remittance,
and others to a proof that the request is inconsistent. The proof is true. The same two can already settle a transfer without any remittance, at no cost.
No second remittance, no proof against a correct terminal and no change of a balance follows.

**Why it stays.** We tried no fix. The terminal signs the root, so replicas cannot widen it. It takes a new request version with 32-byte nodes, and the refusal
of the present one, since an attacker would keep using that. That would break every released client, and requests that are signed and stored for a retry.

**Test.** `nodes_of_the_shard_tree_resist_collisions` is expected to fail. It checks only the length of a node.
