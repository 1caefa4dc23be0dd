# B1661: archives proved an abandoned chain from its own last segment

**Found by** a model that tested the fix of B1081, and had not written it.

**Symptom.** All hosts crashed, and continued from old copies with their archives. These attested the abandoned heights again, pruning deleted the real blocks, and a statement listed an abandoned payment.

**Cause.** The fix of B1081 disputed only the heights that the inventory recorded. A later segment, which the crash had left unrecorded or which a peer had, then served as the anchor, although it was abandoned too.

**Fix.** A difference from the data directory disputes all later heights, so that only the data directory proves them. That ends once the ledger has passed the last stored segment.

**Cost and limits.** Until then a restore takes no block above the data directory's. Afterwards, a restore could still fetch later abandoned blocks from a peer that has not noticed the difference; the next comparison disputes them.

**The first new segment.** With a retention of 3 s, 1 of 7 runs still lost a block: the replica had attested the abandoned heights in advance, and the ledger pruned its first new segment before the comparison.
The archive now also lists the heights above the compared segments as pending, and the replica attests none of those. A replica that is behind its archive therefore attests only as it seals. One of 0.5.0 ignores this.

**Tests.** `abandoned_blocks_above_the_inventory_prove_nothing` and `abandoned_blocks_are_not_attested_before_the_first_new_segment_is_sealed`. Each fails without its part of the fix.
