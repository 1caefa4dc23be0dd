# B1554: a replica downloaded batches that were already under way

**Found by** a model that tested the core on real processes and had not written it.

**Symptom.** At 94% of four uplinks of 20 Mbit/s, correct replicas sent 30 MB of catch-up traffic, fell seconds behind and answered `not_ready`. Release 0.5.0 sent none.

**Cause.** Since [B605](b605-stall-with-ten-colluders.md), a replica downloads a committed block two round trips after a peer has claimed it. On full links its batches take longer than that, and the copies lengthened the queues.

**Fix.** For 3 s after half of the lanes have reported a queue, a replica again waits for the lanes until it is 2 s behind. No f members can report that.

**Cost.** While most lanes queue, members that withhold batches delay a replica as they did before B605.

**Test.** `batches_on_saturated_links_are_not_downloaded_too`.

**What remains.** `withholder_keeps_no_replica_behind_on_saturated_links` is expected to fail. With `retention_us = 0`, the replica is not ready for 70% of an overload, and always without the withholder.
A model that had not written the fix removed the wait again. That left 63%, and the other test downloaded 2.5 MB, so the wait is not the main cause. The batches must come over full links, behind the lanes' own.
