# B219: `--start oldest` begins at blocks without remittances (open)

**Found.** By a model that tested the operator's tools and had not written them. Under `coded`, a bank replaced its disk in a cluster that prunes. Once it was
`healthy`, `feed --start oldest` printed no row and exited with `too_old`. Nothing is lost by this, and no answer is wrong.

**Cause.** The restored member fills blocks down to the peer with the longest history, whose one shard yields no remittance. It gives those payloads up, but
its oldest position is still the first stored block, as [B18](bug-b18-oldest-after-restore.md) left it.

| Considered, and not built | Why |
|---|---|
| The client skips leading rows without remittances | It must stop at a remittance that no replica has. Readable and lost rows can also alternate. |
| Start after the highest payload that the replica has given up | A member that lost remittances in an outage would silently omit all its earlier rows. |
| The same, only below the first snapshot of a restored directory without an archive | This looks sound, and needs both heights in the manifest. Statements and the search for a returned credit share the position, and would lose blocks that they can read. |

**Meanwhile.** `--without-receipts` lists the rows. For remittances, start at the highest `oldest_height` among the peers.

**Test.** `test_oldest_block_of_a_restored_member_follows_its_lost_remittances` is expected to fail.
