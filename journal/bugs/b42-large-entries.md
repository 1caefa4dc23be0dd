# B42: large rejected entries exhaust memory

**Found by** two models that tested the clients and authority, and had written neither.

**Symptom.** One terminal sent rejected operations of 128 KiB. Under a limit of 2 GiB, two of four replicas aborted within 24 s.

**Cause.** An entry keeps its whole operation. The cache of recent blocks counted blocks and entries, and the log queue, the read quotas and
the reply queues counted an entry without what it has on the heap. A query in the verifier's queue cost 256 bytes whatever its size.

**Fix.** `Block::estimate_entry_bytes` and `Operation::estimate_heap_bytes` serve all of these, and the cache holds 128 MiB. The client port and
forwards refuse an operation above 2,048 bytes plus 96 for each member, which no valid one reaches.

**Voting.** A replica neither logs nor acks a batch with such an operation, so it is never certified and gets no vote. The batch is not marked
invalid and its owner is not suspended: a member that had executed less may have acked it, and then it must stay votable. A correct member may also have
logged one under 0.3.0, and must send it again. So the limit applies to a lane once rules version 4 is active and its owner's advertisement of that version,
which follows those batches, has executed. Under version 4 an advertisement cannot fall below the active version. A local allowance for old batches was
rejected: a leader with some left would propose what its voters refuse, and lose its view.

**Other counts.**

| Queue | Bound |
|---|---|
| Uncertified blocks | 256 blocks and 256 MiB of entries, plus one block. A key change needs only that all replicas pause by the same rule: whoever has certified as much as its signer reaches its block. |
| Blocks that wait for the index during a replay | About 64 MiB. With a slow index it was 49 of 50 blocks of 4 MB. |
| The verifier's queue, the log queue, custody, transfer quotas, `receipts` queries | Bytes, by the first fix |
| A listed table | f + 1 replicas agree on each page ([B110](b110-endless-pages.md)). |
| A payment file's receipts | 64 MiB: 512 at a time, since sizes are unknown before they arrive. It was 4,000 in four concurrent queries, so a large rerun now makes eight times as many round trips; that was not measured. |
| Certified blocks on their way to the recorder | 256 MiB, plus one block: a block takes one of 1,024 slots for each 256 KiB. |
| Those on their way to the indexer of a running replica | They count towards the log queue's 768 MiB, above which the core waits. An indexer whose write hangs now stalls the replica, also its shutdown, instead of exhausting its memory. |

**Closed in 0.5.0**, whose upgrade voids all pending batches, so that the limit has no exemption. Until then: in an upgraded cluster, a faulty member that never advertises any version again is exempt. `wulan status` shows its version, and the byte bounds cover its lane.
`operations_are_limited_for_an_owner_that_never_advertises_version_4` is expected to fail. No deadline can end the exemption: a correct member may be down for any time with such a batch,
and its lane would then be blocked. A replicated allowance of bytes for each lane is possible, and was not built. It needs new state in snapshots, and must exceed
every correct lane's pending batches, which only each operator's `cluster_window_bytes` limits.

**Cost.** By calculation, the cache holds about 450,000 referenced transfers instead of 600,000. Each received batch takes one more pass over its operations.

**Tests.** `recent_blocks_with_large_entries_are_bounded_in_bytes` (1,025 MB before the fix), `an_oversized_operation_is_refused_before_verification`,
`batch_with_an_oversized_operation_gets_no_record_ack_or_vote`, `operations_are_limited_for_good_once_the_rules_and_the_owner_have_version_4`,
`uncertified_blocks_are_bounded_in_count_and_in_bytes`, `replay_holds_few_large_blocks_while_the_index_is_slow`,
`a_rerun_holds_at_most_64_mib_of_receipts`, `large_block_takes_several_slots_of_the_recorders_queue`, `blocks_that_wait_for_a_slow_indexer_are_counted_in_bytes`
(the count, not the core's wait).
