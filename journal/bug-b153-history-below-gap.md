# B153: a key change hid unfetched history

**Found.** By a model that tested the operator's procedures and had not written them. The only archive had a gap. After a change of keys or addresses, a second
member added an archive, fetched nothing below the gap, and was healthy. Replacing the first member's disks at a margin of 1 then lost those payments.

**Cause.** Only its child could prove a block from before any change. So the fill skipped everything below a gap, and the shortfall counted it as stored by nobody.

**Fix.** Both special cases are gone, so such blocks are owed like any other. Without its child, a block is accepted if f + 1 of its signers still have the keys
that signed: one of them is correct, however many retired keys an attacker holds. Any other block counts as a stall, which doubles the step to the next one that is tried.

**Cost and limits.** The blocks between the gap and the first accepted one cannot be told from a forgery. While a peer stores them, the margin stays one lower, and the
member downloads a logarithmic number of them again every few seconds, at the background rate. That holds also if f + 1 peers store them; comparing their answers would
prove the blocks, but needs a second download path.

**Tests.** `health::blocks_below_a_gap_are_fetched_if_their_signers_have_kept_their_keys`,
`health::blocks_below_a_gap_that_a_retired_key_signs_are_not_stored_and_count_as_one_fault`.
`health::blocks_below_a_gap_are_fetched_if_more_than_f_members_store_them` is expected to fail.
