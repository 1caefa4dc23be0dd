# B175: peers held no blocks for a stopped payee

**Found.** By a model that tested pruning on real processes and had not written it. A payee without an archive was stopped for 15 s while peers with short
retentions and ample spare space went on. Its feed was `too_old` for good. So was that of an archive member that started after the others.

**Cause.** The hold of [K6](k6-archive-gap.md) covered a silent member only if it had claimed an archive.

**Fix.** Every peer has a hold, from the `held_height` that it last claimed or from its snapshot. One that this process has not heard keeps the
height in the manifest, or else height 1. The claim includes what the member cannot fetch at the moment, such as a payload whose other
shards are at a peer that is down.

**Cost.** Any member that is down can take half of the spare space, as a liar already could. Pruning trails the slowest member's snapshot.

**Tests.** `test_stopped_payee_without_an_archive_gets_its_remittances`, `test_archive_has_the_blocks_of_an_outage` without `is_heard`, and
`unheard_member_keeps_its_stored_hold_or_else_holds_all_blocks`. `test_restored_member_fetches_the_blocks_just_below_a_gap` relied on this loss
to create its gap. It now restores an old copy of the data directory, and has the same assertions.
