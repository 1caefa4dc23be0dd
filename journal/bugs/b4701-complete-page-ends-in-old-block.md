# B4701, B4703: A page that ended inside an old block counted as complete

**Found by** a model that tested the clients with a lying replica, and had not written them.

**Symptom.** `wulan feed --all` exited with 0 and `is_complete`, with 137 of 200 credits that were 15 s old (B4701). A gateway got one event for each query, and never compared its source with another replica (B4703).

**Cause.** The client believed `is_complete` if the anchor was at most a second old. But a page with trailing rows ends inside the bank's latest block, which can have any age, and the bank's head proves it from a current anchor.

**Fix.** The claim counts only if the page ends after its anchor, as it always does when a correct replica makes it. `wire-format.md` tells other terminals the same.

**Cost.** None.

**Test.** `a_page_that_ends_inside_an_old_block_is_not_complete_with_a_current_anchor` fails without the fix.
