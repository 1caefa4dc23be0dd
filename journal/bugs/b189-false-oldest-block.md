# B189: a false oldest block stops `--start oldest`

**Found by** a model that tested the clients and had not written them.

**Symptom.** Another bank's replica claimed to retain block 1, one correct peer did retain it, and the last peer answered 50 ms later. 20 of 20 feeds ended with `too_old`.

**Cause.** `select_oldest_page` decided on the first quorum of answers. With the liar among them, it chose a block that only one correct peer could serve.

**Fix.** A block before the home replica's oldest needs a quorum that claims to retain it, or else the result of every replica, or the query timeout.

**Cost.** If the replicas retain different blocks and one is silent, the start can take one query timeout.

**Limit.** A home replica that names an early block and then refuses it still causes `too_old`. Its claim cannot be told from that of the only archive.
Probing that block first would not help: the replica could serve it and refuse the next one, which is what a correct archive with a gap does, and there
the feed must stop instead of skipping rows.

**Tests.** `one_replica_cannot_lower_or_raise_the_oldest_block`. `the_home_replica_cannot_name_an_oldest_block_that_it_refuses` is expected to fail.

## Closed

The oldest block is now the watermark in a [certified header](../feed-proofs.md). Test: `the_home_replica_cannot_lower_raise_or_withhold_the_oldest_block`.
