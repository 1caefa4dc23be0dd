# B42: large rejected entries exhaust memory

**Found by** two models that tested the clients and authority, and had written neither.

**Symptom.** One terminal sent rejected operations of 128 KiB. Under a limit of 2 GiB, two of four replicas aborted within 24 s.

**Cause.** An entry keeps its whole operation. The cache of recent blocks counted blocks and entries, and the log queue, the read quotas and
the reply queues counted an entry without what it has on the heap. A query in the verifier's queue cost 256 bytes whatever its size.

**Fix.** `Block::estimate_entry_bytes` and `Operation::estimate_heap_bytes` serve all of these, and the cache holds 128 MiB. The client port and
forwards refuse an operation above 2,048 bytes plus 96 for each member, which no valid one reaches.

**Not done.** Voters do not refuse such an operation in a batch. A correct member may have logged one under 0.3.0, and must send it again
after the upgrade; its peers would then suspend it for good. The byte bounds cover a faulty lane instead. The 256 uncertified blocks stay a
count, since a key change's proof depends on it. They accumulate only while blocks commit and fewer than f + 1 members sign them.

**Cost.** By calculation, the cache holds about 450,000 referenced transfers instead of 600,000.

**Tests.** `recent_blocks_with_large_entries_are_bounded_in_bytes` (1,025 MB before the fix), `an_oversized_operation_is_refused_before_verification`.
