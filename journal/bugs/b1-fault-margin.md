# B1: a restored member was healthy without its history

**Found.** By a model that tested the operator's procedures and had not written them. Four banks replaced their disks in turn,
each at a margin of 1, and lost 1,170 of 1,200 payments under `full`.

**Cause.** Health read only the custody acks, which cover only partial batches.

**Fix.** Each member claims in `Progress` whether it lacks anything that it is to hold, and in `Holdings` what it stores. We
rejected counting every missing height, which never ends in a cluster that prunes. We also rejected trusting the peer with the
longest history: one liar would make every restored member faulty for good. What at most f peers claim and do not deliver becomes
a dispute, and the margin counts a greedy vertex cover of the disputes.

**Cost and limits.** The margin returns only after the whole fill: about 33 s for 120 MB at 4 MB/s, instead of 1 s. One more
message to each peer each second, and 17 bytes in `Progress`. A liar that really has old history, and delivers 10 blocks or 100 kB
a second, prolongs a restore.

**History that at most f members retain.** The margin cannot cover it, for three reasons.

- The margin is promised to be f minus the unhealthy members. With all members healthy it is f, however few of them retain a block.
- The members of a pruning cluster do not prune in step, so the oldest block often has one copy. With four members and equal retentions of 3 MB, that was so in
  16 of 40 samples under load. A margin of "copies minus one" would flap to 0 without any fault. Beside a single archive it would be 0 for good, and no disk could be replaced by it.
- Giving such history f + 1 copies would let one member's setting, or its lie, override every other retention.

Lowering the margin only at the member that retains the history has the first two flaws too, and leaves it false at the other banks. Archives at f + 1 members, or a backup, cover that history.

**A member that dies or lies with `lacks_history`** counts once: it is unhealthy, so no dispute with it counts again. It is one of the f members whose claims
hold pruning only for [a limited time or space](b2-pruning-outruns-payee.md).

**Tests.** `health::restored_member_counts_as_faulty_until_it_has_the_fully_replicated_history`,
`health::pruned_history_is_owed_by_nobody_and_a_false_claim_of_it_counts_once`, `tests/history/test_seeded.py`.
`health::fault_margin_covers_history_that_only_f_members_retain` is expected to fail: three of four members claim to have pruned
the first blocks, and the margin at the fourth stays 1.

**In 0.5.0** [one agreed retention](../agreed-retention.md) has replaced this mechanism.
