# B188: `--start oldest` skips blocks that only a slow home replica retains

**Found by** a model that tested the clients and had not written them.

**Symptom.** The home replica kept everything, the others pruned, and the home paused for 0.6 s. `feed --start oldest --all` printed none of 10 credits, with exit code 0.

**Cause.** `select_oldest_page` took the peers' oldest block at a quorum of answers, without the home replica's.

**Fix.** `read_page` skips no block without a reply of the home replica, as `too_old` already required. `search_page`, which concludes nothing from an absent row,
waits until the home replica has replied, failed or timed out. The search for a pacs.004's credits now uses it.

**Cost.** If the peers have pruned and the home replica is down, `--start oldest` times out. `--replica` names another home.

**Test.** `no_block_is_skipped_without_a_reply_of_the_home_replica`.
