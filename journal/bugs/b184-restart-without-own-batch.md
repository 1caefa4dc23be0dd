# B184: a restarted replica whose lane could not advance never voted

- **Found by** a model that reran the earlier reproductions.
- **Symptom.** With one member of ten down, a replica that restarted with a full disk stayed `starting` while epochs passed. It did not vote, and did not report `disk_full`.
- **Cause.** A regression from the fix of [K5](k5-old-disk-votes.md). Beside a silent peer, a replica votes only in epochs that are decided after a block that no
  earlier process has seen. Its only proof of such a block was a batch of its own. A full disk or a closed lane seals none, and a censored lane executes none.

## Fix

If no own batch has executed 300 ms and two round trips after the handshake, the replica asks f + 1 peers to order its nonce in their lanes. It asks
the next ones at that interval until it executes such a start marker. The nonce is new in each process, so the marker proves what an own batch proves, whoever carries it.

The marker is a `Rejoin` record with an incarnation that no lane reaches. Execution already ignores those, so the replicated rules do not change.
The peers' claims about their epoch were rejected as a proof, because liars could then lower the bound.

| State after the restart | Why the wait ends |
|---|---|
| Full disk, lost or censored batches | The marker needs no own lane. Both are tested. |
| Closed lane, keys that are not current | The request does not depend on the lane or on the signing key. |
| Suspended bank | Suspension does not stop its lane. |
| Idle cluster | No replica is idle while a member that it hears is not `voting`. |
| No first ledger time, or a held clock jump | Epochs also end by their block count. Without blocks, the replica votes after 2 s. |

The last four rows come from reading the code.

## Cost

One more peer message, `StartMarkerRequest`. It shares the rate limit of `Rejoin`: one record for each peer in 200 ms.
The replica still reports `starting` until the next decided epoch begins.

## Tests

In `crates/lab/tests/simulation/old_disks.rs`, these fail without the request: `restarted_replica_with_a_full_disk_votes_while_a_peer_is_down`,
`restarted_replica_whose_batches_are_lost_votes_while_a_peer_is_down` and `start_marker_releases_only_new_epochs_and_only_for_its_own_process`.
