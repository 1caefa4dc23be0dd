# B2603: the repair of shares synced a fragment for each block

- **Found by** a model that tested the core on real processes and had not written it.
- **Symptom.** At 8 payments a second, an emptied member needed 765 syncs for the shares of 300 payments. With syncs of 10 ms, that is at most 40 kB a second.
- **Cause.** The store writes a fragment for each run of blocks, and the blocks without coded batches split the runs.
- **Fix.** A round also stores the blocks between two repaired ones again, if they are readable and have at most 1 MiB, up to 32 MiB in all. The finder's script then counted 80 syncs.
- **Cost.** Those copies take space until their segment is sealed again. A history with over 512 blocks between two payments still needs a fragment for each.
- **Test.** `repaired_blocks_share_a_fragment_unless_their_gap_is_long_or_unreadable`, which fails without the fix.
