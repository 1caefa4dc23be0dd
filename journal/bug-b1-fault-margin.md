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
a second, prolongs a restore. History that at most f members retain is not covered: protecting it would let a liar fill every
disk.

**Tests.** `health::restored_member_counts_as_faulty_until_it_has_the_fully_replicated_history`,
`health::pruned_history_is_owed_by_nobody_and_a_false_claim_of_it_counts_once`, `tests/history/test_seeded.py`.
`health::fault_margin_covers_history_that_only_f_members_retain` is expected to fail: three of four members claim to have pruned
the first blocks, and the margin at the fourth stays 1.
