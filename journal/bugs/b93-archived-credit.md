# B93: A pacs.004 ignores an archived credit

- **Found by** a model that tested the connectors and had not written them.
- **Symptom:** "The feed of bank 1 has 0 credits", although `feed` printed it.
- **Cause:** The scan began at the oldest block of the log.
- **Fix:** That of B36.
- **Cost:** That of B36.
- **Test:** `feed_scan::a_scan_skips_gaps_and_reads_earlier_blocks_if_it_needs_them`.
