# B2803: an observer keeps an abandoned chain (open)

**Found by** a model that tested the operator's tools and had not written them.

**Symptom.** The members continued from old copies, and an observer kept its disk. Its feed had an abandoned credit. It later fetched a snapshot of the new chain and kept the old blocks, so `find-payment` reported that credit as settled.

**Cause.** The abandoned blocks have valid certificates. An observer that is ahead of the members looks like one whose members lag, and nothing compares stored blocks with a fetched snapshot. The sealer only refuses their segment.

**Why it stays.** Until the new chain reaches the observer's height, no block contradicts it. From then on a fix is possible, but none was tried: the store marks damage by checksums, and its scrub would clear such a mark from intact files. The manual now says to empty each observer first.

**Test.** `blocks_that_contradict_the_id_of_their_segment_are_not_served` is expected to fail.
