# B36: A pacs.004 misses a credit that other replicas hold

- **Found by** a model that tested the connectors and had not written them.
- **Symptom:** "The feed of bank 1 has 0 credits" because replica 0 pruned. A gap in the history (B18) made every return by UETR `too_old`.
- **Cause:** The scan began at one replica's oldest block, and ended at the first missing one.
- **Fix:** It finds the end of each gap by an exponential search, and scans the earlier blocks if a credit is still missing. A short run of stored blocks inside a gap can be missed; `OrgnlClrSysRef` still finds its credits.
- **Cost:** About 2 log2(length) queries for each gap.
- **With a replica down:** Each probe of a gap waits a query timeout for that replica, which may hold the only copy. An unknown UETR in 300 pruned blocks took 60 s with one of four paused, and 10 s with one killed, in one run each; with all up and 11 pruned blocks it took 0.4 s. The answer is right, and `OrgnlClrSysRef` avoids the scan.
- **Test:** `feed_scan::a_scan_skips_gaps_and_reads_earlier_blocks_if_it_needs_them`.
