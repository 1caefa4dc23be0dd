# B1573: a cluster could not continue from copies of different times

**Found by** a model that tested the operator's tools and had not written them.

**Symptom.** Each bank stopped, copied `data/` and restarted in turn. After the loss of all disks they started on those copies, and three of four stayed `rejoining` for good.

**Cause.** The newest copy proves that the others have lost votes, and a rejoin needs a quorum. More than f members that have forgotten votes can fork the ledger, so no replica may ignore that proof by itself.

**Fix.** `wulan rebuild-data` fills an empty data directory with the newest copy's certified snapshot and blocks, and the member's shares from its own copy. It stores no vote and no pending batch.
All members then have the same state and hold no proof against another, as after an upgrade. The result counts as a [copy](k5-old-disk-votes.md#a-copy-of-the-files), so a member that runs the command beside a live cluster rejoins.

**Rejected.** A setting that makes replicas ignore the proofs. The newest copy would keep locks and uncertified blocks that the others contradict, and batches that their lanes sign again.

**Cost and limits.** Every bank needs the newest copy. The blocks after its last complete epoch are omitted, since HotStuff-2 cannot continue an epoch without its logged certificates; the command counts them. Under `coded`, blocks that too few copies have lack their remittances.

**Tests.** `test_cluster_continues_from_copies_of_different_times`. The simulator's expected failure became `copies_of_different_times_stop_the_cluster`, since the stop is right until the operators decide.
