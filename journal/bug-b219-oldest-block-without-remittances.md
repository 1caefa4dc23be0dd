# B219: `--start oldest` begins at blocks without remittances (partly fixed)

**Found.** By a model that tested the operator's tools and had not written them. Under `coded`, a bank replaced its disk in a cluster that prunes. Once it was
`healthy`, `feed --start oldest` printed no row and exited with `too_old`. Nothing was lost by this, and no answer was wrong.

**Cause.** The restored member fills blocks down to the peer with the longest history, whose one shard yields no remittance. It gives those payloads up, but
its oldest position was still the first stored block, as [B18](bug-b18-oldest-after-restore.md) left it.

**Fix.** An empty directory records the snapshot that it begins from. Until its payloads up to that height are complete, it also records the highest block in which it gives up a request
of its bank. A feed or statement with receipts asks for a second oldest position, which follows that block. `--without-receipts` and the search for a returned credit keep the first one.

| Rejected | Why |
|---|---|
| The client skips leading rows without remittances | It must stop at a remittance that no replica has. Readable and lost rows can also alternate. |
| Start after the highest payload that the replica has ever given up | A member that lost remittances in an outage, or by damage, would silently omit all its earlier rows. |
| Pass the height to the store with the periodic survey | The member was `healthy` up to a second earlier, in 3 of 28 runs. |

**Cost and limits.** Two fields in the manifest, and one reserved position in the client protocol. Readable rows between pruned remittances need an explicit `--start`.

**Open.** The feed still stops with `too_old` if the member has an archive, or if it executes blocks before it has a snapshot, as in 6 of 96 runs.
Its directory then looks like that of a member after an early outage, whose feed must not skip rows. `--without-receipts` lists the rows. For remittances, start at the highest `oldest_height` among the peers.

**Tests.** `only_requests_that_a_restore_finds_pruned_raise_the_oldest_position_with_remittances`. `test_oldest_block_of_a_restored_member_follows_its_lost_remittances` usually passes, and stays an expected failure.
Each of those two failed when no pruned request was recorded. Only the second covers the report from custody to the store.
