# B219: `--start oldest` begins at blocks without remittances

**Found.** By a model that tested the operator's tools and had not written them. Under `coded`, a bank replaced its disk in a cluster that prunes. Once it was
`healthy`, `feed --start oldest` printed no row and exited with `too_old`. Nothing was lost by this, and no answer was wrong.

**Cause.** The restored member fills blocks down to the peer with the longest history, whose one shard yields no remittance. It gives those payloads up, but
its oldest position was still the first stored block, as [B18](b18-oldest-after-restore.md) left it.

**Fix.** An empty directory records the snapshot that it begins from. Until its payloads up to that height are complete, it also records the highest block in which it gives up a request
of its bank. A feed or statement with receipts asks for a second oldest position, which follows that block. `--without-receipts` and the search for a returned credit keep the first one.

| Rejected | Why |
|---|---|
| The client skips leading rows without remittances | It must stop at a remittance that no replica has. Readable and lost rows can also alternate. |
| Start after the highest payload that the replica has ever given up | A member that lost remittances in an outage, or by damage, would silently omit all its earlier rows. |
| Pass the height to the store with the periodic survey | The member was `healthy` up to a second earlier, in 3 of 28 runs. |

**Cost and limits.** Two fields in the manifest, and one reserved position in the client protocol. Readable rows between pruned remittances need an explicit `--start`.

## Further cases

The first two remained from that fix. A model that tested the clients and had not written them found the others.

| Trigger | Cause | Fix |
|---|---|---|
| The member executes blocks before it has a snapshot, as in 6 of 96 runs. | The directory was no longer empty. | The first snapshot of the process that created the directory ends the restore. After a restart, a loss may come from an outage, so the feed stops there. |
| The member has a new archive. | Any archive disabled the skip. | Only an archive that an earlier data directory has used does. |
| `--follow` starts during the restore. | The member named its oldest block before it had given up any request. | It answers `not_ready` until then, if shares have been released. A draft without that condition also delayed feeds under `full`. The command also asks again if its first remittance is lost. |
| Two peers have replaced their disks, and the bank's own replica is untouched. | They claimed their fetched blocks, so the client started before the own replica's oldest one. | For other banks, a replica claims no block below the highest height that f + 1 members have ever released. |

**Cost.** Two more fields in the manifest. In a cluster that has pruned shares, a feed from `oldest` waits for the own member's restore. A faulty home replica can start it after
blocks that f + 1 members once released, even if they have fetched them again.

**Open.** With an archive from a backup, the feed prints the rows up to the first lost remittance, and stops there with `too_old`: skipping would omit the archived rows. It also stops
if the member restarted between its first block and its first snapshot. `--without-receipts` lists the rows, and an explicit `--start` continues.

**Tests.** In `crates/storage/tests/storage/retention.rs`, the five tests of the oldest position with remittances. `a_feed_asks_for_the_oldest_block_again_if_its_first_remittance_is_lost`.
`test_oldest_block_of_a_restored_member_follows_its_lost_remittances` is no longer an expected failure.

## Closed

The oldest block is now the [watermark](../feed-proofs.md), above which every member keeps its shares.
