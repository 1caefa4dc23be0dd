# K11: receipts are back-dated after a stall or a restart

**Found by** the models that wrote ledger time; the restart case by a model that checked histories and had not written it.

**Symptom.** After all replicas were down for 8 s, new transfers got receipts dated up to 8.4 s before they were signed.

**Cause.** Stopped replicas seal no heartbeats. A first cut with new batches of few lanes keeps the old median, and its requests executed.

**Fix.** Outside the rules: after a start, or 3 s without a block, a replica seals no request while ledger time is over 1 s behind its
clock. That wait ends once blocks have flowed for 1 s and four round trips, so a wrong clock only delays.

The first fix timed the wait from the first certified block. A model that tested it found that with one member down, an old block is
certified 2 s before the lanes start, and the wait was over by then. Each block now counts for at most 250 ms
(`requests_wait_for_several_blocks_while_ledger_time_is_stale`).

**What cannot be fixed.** A cut that was proposed before a stall may have committed at one replica, so all must execute it with the same
time. Its receipts are dated when the requests were accepted, not when they arrive. [The argument](../receipt-time-bound.md#review) has been checked independently. A faulty lane need not wait, but under rules version 4
no request is dated over 2 s before its creation ([B115](b115-idle-backdating.md)).

**Cost.** The first requests after an outage take one more block. During a stall they wait in the short queue instead of the lane, so
a loaded replica answers `busy` sooner.

**Test.** `request_after_an_outage_of_all_replicas_is_not_back_dated` (8.06 s behind before the fix).
`block_that_commits_after_a_stall_has_a_current_time` is expected to fail.
