# B830: a retired key put a forged block into a correct archive

**Found by** a model that tested recovery from faulty sources and had not written it.

**Symptom.** One faulty member with one retired key changed a pruned payment in its own archive. A correct member restored that segment, and its replica then signed that the payment had never executed.

**Cause.** The archive, its scrub and `find-payment` accepted any f + 1 signatures of the block's own committee. Only the replica's fill had the rule for retired keys.

**Fix.** A block needs an *anchor*: f + 1 current signers, a key change, or a block of the data directory. An anchor proves its ancestors by parent digests, and across a gap by its peaks.
The assembly ascends, so at a block without one it searches upwards for an anchor, and descends through the own archive's tables or the peers' blocks.

The inventory records the proven heights. Those of 0.5.0 up to the last key change are neither attested nor served to the replica until their footers are checked; a refuted segment is replaced.
The same check follows when only a restore has shown a key change. The offline commands follow the children of such a block, and `find-payment` does not trust the index of an unproven segment.

**Rejected.** Taking what f + 1 archives serve for a proof, since one liar and one deceived archive are f + 1. Requiring current signers of each block, which would make old history unrestorable.

**Cost.** A restore reads a `.blocks` file up to three times if no anchor is near. The first start reads about six ranges of each segment before the last key change.
The inventory has a new field, which 0.5.0 ignores.

**Tests.** `retired_keys::*` in the archive's tests.

## Below a gap

No anchor leads to the blocks between the last peak and a gap, so a restore, or an archive without its inventory, at first refused them although every peer had them.
It now accepts a segment if f + 1 peers have its last header, and no answering peer has another with a valid certificate. That is the rule of the replica's fill and of the clients.

A correct member's archive then has the header. It is false only if 0.5.0 had deceived that archive, so the segment becomes [inherited](b1051-upgrade-hides-history-below-gap.md): it proves no other block, and a later proof can refute it.

**Cost and limits.** One block from each peer for each such segment. A liar with retired keys can prevent the copy by another header, as it could not be told from the one correct archive beside a liar and a deceived one.

**Signers count too.** A signer that still has its key vouches for the header, as in the fill and the client. The archive now counts the union of those and the members that serve it, each by the key of its connection, so a member that does both counts once.
`one_archive_and_another_current_signer_vouch_for_a_segment_below_a_gap` shows both cases.

**What remains.** Only the certificates of a segment's last header count, and not those of its descendants.
If at most f members vouch for a header or its descendants, no fix is possible: they may all be faulty and hold the retired keys, so the segment cannot be told from a forgery.
`restore_copies_a_real_segment_below_a_gap_and_a_key_change_from_one_archive` is expected to fail.
