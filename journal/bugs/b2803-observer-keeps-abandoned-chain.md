# B2803: an observer kept an abandoned chain

**Found by** a model that tested the operator's tools and had not written them.

**Symptom.** The members continued from old copies, and an observer kept its disk. Its feed had an abandoned credit. It later fetched a snapshot of the new chain and kept the old blocks, so `find-payment` reported that credit as settled.

**Cause.** The abandoned blocks have valid certificates, and nothing compared them with the members' blocks. An earlier version of this entry held that nothing contradicts them until the new chain is as long. That was wrong: the members' first new block does.

**Fix.** On each new link, an observer asks the member for the latest header that both have, with a request that 0.5.0 answers. While f + 1 connected members are unconfirmed and at most f are confirmed, it serves and downloads nothing.
If f + 1 have another header, it creates `data/abandoned` and exits, and the start and the offline commands refuse that directory. One certificate would not do, since a faulty member can replay an abandoned one.

The observer does not delete the blocks, because they may be the only record of the abandoned payments.

**Cost.** One small request for each link. An observer refuses reads for a round trip after the members' restart, until f + 1 of them have its height, and for 2 s after a start without links. The members answer meanwhile.

**What remains.** An observer that reaches at most f members, or is stopped, cannot learn of the continuation. One that 0.5.0 has already moved to the new chain keeps its old blocks, since only its latest header is compared. One member could do the same, until [B5001](b5001-one-member-moves-observer.md).

**Tests.** `test_observer_of_an_abandoned_chain_stops_and_supplies_no_block` fails without the fix, and the finder's script passes. `blocks_that_contradict_the_id_of_their_segment_are_not_served` is expected to fail, and has the state that 0.5.0 leaves.
