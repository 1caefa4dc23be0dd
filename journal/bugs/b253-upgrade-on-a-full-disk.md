# B253: an upgrade from 0.1.0 or 0.2.0 did not prune a full disk

**Found by** the model that fixed [B121](b121-full-disk-start.md), as a cost of that fix. Release 0.3.0 pruned in this case.

**Symptom.** A member with `retention_bytes` and no free space stayed `starting`. If the stop had interrupted a vote, all others waited for it.

**Cause.** Pruning waits for the peers' claims, and a replica made none before its upgrade had ended.

**Fix.** Once a peer reports a full disk, an upgrading replica runs custody and the history fill: it sends its claims, checks its share, and copies what the others release.
The full member prunes by the ordinary limit, and then joins the upgrade. Custody now queues each legacy block that is applied after the snapshot, or its claims would omit those.
It orders no ack or accusation, since no lane exists yet. Pruning by the earlier release's limit was rejected, because that ignores the copies.

Real processes showed a fault in the first version: the end of the upgrade cleared the known gaps, so a member that lacked blocks was `healthy` until its next survey. They now stay.

**Cost and limits.** The first start also scans the partial blocks after its snapshot. A member that had not acknowledged its share before the stop delays the pruning by a minute.
A false claim of a full disk only makes the others begin their checks earlier.

**Tests.** `a_full_disk_is_pruned_during_the_upgrade_once_the_peers_have_their_copies`, for both releases, and `a_gap_that_was_claimed_during_the_upgrade_still_counts_after_it`.
