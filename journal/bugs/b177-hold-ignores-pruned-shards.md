# B177: held blocks yielded no remittances

**Found.** By a model that tested pruning on real processes and had not written it. Its script was lost, so the case was rebuilt from its title.
One peer had spare space for a stopped payee and the others had none. The payee got its blocks, but not their remittances.

**Cause.** A hold kept only the holder's own share. Nobody copies payloads of blocks that it has released, so the others pruned the remaining shares.

**Fix.** While a peer is unresponsive, each member copies that bank's requests from the held blocks that too many members have released
(`Duty::AbsentParty`). It claims its progress as `held_copy_height`, and peers keep their shares for it. These copies never count
towards health, so a silent member lowers the margin only by one.

| Considered, and not built | Why |
|---|---|
| Count held blocks as retained, so that the full copies apply | The hour for a trailing payee would begin only when the spare space ends, and the wait for full copies has no limit. A liar could fill disks. |
| Wait an hour for these copies | Under load they can be slower than the traffic of the absent banks, so a crash could fill disks. |

**The rate limit.** A model that had not written this fix reread it, and showed a loss on real processes that was of our own making. The copies shared the background rate and
began at the latest block, so the holder had not reached the oldest when the minute ended. They now start at the oldest, without a rate limit.

**Cost.** Traffic and disk for the absent banks' requests at every member, also under load, once their absence outlasts the retentions. A liar can cause that for
its own bank's requests, once for each. Without spare space, pruning waits up to a minute.

**What remains.** A remittance is lost if the links or an outage keep every member with spare space from copying it within that minute, and before the spare space of the shares' holders ends.
A longer wait would help only members that have space for it, and those already hold the shares.

**Tests.** `test_spare_space_of_one_peer_suffices_for_the_remittances`, `test_requests_of_a_stopped_payee_are_copied_beyond_the_background_rate` and
`shares_wait_for_the_copies_of_an_absent_payee_for_a_limited_time`. `shares_wait_for_copies_that_take_longer_than_a_minute` is expected to fail.
