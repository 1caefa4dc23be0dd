# B246: a restored replica refuses a page as `too_old` while it fetches the block

**Found.** By CI on a loaded machine: `test_two_short_retentions_do_not_endanger_what_the_others_retain` read a feed right after a disk replacement, and got `too_old`.
With release builds, the test's steps failed in 28 of 30 runs, also on a commit that precedes the latest fixes. Each of 27 retries a second later succeeded, so nothing was lost.

**Cause.** A replica is ready before it has fetched the blocks that its snapshot skipped, and refused a page of them as `too_old`. Two peers had pruned them, and one
peer's page is not enough. With a final answer from every replica, the client reported retained history as pruned, and `--follow` ended.

**Fix.** A page that starts at an absent block is refused as `not_ready`, so the client asks again until its timeout. It stays `too_old` if no peer stores the block, or if at most f claim it
and the fill has stalled. So a liar can delay that answer only until the stall, and `--start oldest` skips the same blocks.

**Test.** `page_of_blocks_that_are_being_fetched_is_not_too_old`, and the test above, which is unchanged.

**Cost.** Each page looks up the absent heights in memory. While a member fills its history, a read of another bank's archive can wait one query timeout for it, as for a member that is down.

**A regression.** A model that tested the clients read that such a member no longer limited a page of the home archive: only replicas that answered `too_old` were asked for their
next stored block. One that answers `not_ready` or times out is now asked too, once and for at most 1 s. The test is `the_home_archive_cannot_skip_the_blocks_of_a_replica_that_fetches_earlier_ones`.
