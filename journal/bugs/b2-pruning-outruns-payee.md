# B2: pruning outran a payee's copies

**Found.** By a model that tried suspected losses on real processes and had not written the code. After a burst, a healthy payee
lacked up to 5,235 remittances that all peers had pruned.

**Cause.** Neither acks nor the pruning limit covered a bank's own requests, and one failed fetch below f + 1 releases was final.

**Fix.** Each member claims the lowest height that it still fetches, and peers keep it. A fetch is abandoned only when every peer
has denied a retry. Overdue copies make the payee `missing_payloads`.

That first fix kept a block for at most f members only for an hour after its release, or a minute on a full disk, since a slow payee cannot be
told from a liar. A payee could still trail by more, for two reasons of our own making: its background rate limited it, and it fetched the latest
blocks first. Two changes followed.

- Once f + 1 members have released a block whose requests it lacks, the payee ignores the background rate, and every other round starts at the oldest height.
- Beyond the time limit, peers keep the blocks while they have spare disk space, as for [an absent archive](k6-archive-gap.md).

A model that had not written this showed that one peer's spare space did not suffice. With seven members under `coded`, a running payee with a full disk lost its
remittances after a minute: the peer held only its own shard, since [the copies](b177-hold-ignores-pruned-shards.md) were made only for a silent bank.
They are now also made while its replica has a full disk or lacks history.

**Cost.** A liar can take an hour of traffic of each disk, or half of its spare space if that is more. A trailing payee may exceed `history_fill_bytes_per_s`.

**What remains.** A payee still loses remittances if it cannot fetch them until the spare space of all peers is used up, and for over an hour, or for
a minute if their disks are full. Its links are then slower than its credits, or its own disk is full.

| Considered, and not built | Why |
|---|---|
| Hold without a limit, and refuse all work when the disks are full | One liar halts the ledger. |
| Refuse only the credits of the trailing bank | It does not bound the hold, since the other banks' traffic goes on and history is pruned from its start. A terminal takes `busy` for overload and narrows its window for all its payments, so one liar would slow every bank that pays it. |
| That with a refusal code of its own, and a second store for only what the payee is owed | This would close the rest, up to a quota for each member. It needs a new code in every client and in payment files, and lets a faulty replica block the credits of its bank. |

**Tests.** `test_pruning_waits_for_a_slow_payee`, `test_payee_fetches_released_remittances_beyond_its_background_rate`, and in `retention_tests`:
`requests_are_copied_for_a_payee_that_is_down_or_full_or_lacks_history`, `f_liars_delay_pruning_only_for_a_limited_time`,
`spare_space_keeps_the_blocks_of_a_payee_that_trails_all_retentions_by_hours` and
`f_members_that_die_while_they_lack_history_delay_pruning_only_for_a_limited_time`. `payee_that_trails_all_retentions_by_an_hour_keeps_its_remittances`
shows the limit without spare space, and is expected to fail.

**In 0.5.0** [one agreed retention](../agreed-retention.md) has replaced this mechanism.
