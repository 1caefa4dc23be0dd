# B212: the home replica hides credits that other replicas retain

**Found by** a model that tested the clients and had not written them.

**Symptom.** Two correct replicas retained the blocks from 80 on, and a third those from 2,400. A faulty home replica answered with an empty page from 1 to 2,400.
`feed --all` omitted 76 of 80 credits, with exit code 0.

**Cause.** [B20](b20-false-credits.md#other-archives)'s fix compared the page only with replicas that held its first block. Its last block
only had to be refused by f + 1 replicas, the liar included.

**Fix.** The new query `next_stored_block` asks each replica that refused the first block where its history resumes, and the page ends there. The next page
is then compared with that replica's.

**Rejected.** Asking every replica for the page's last block, or for its oldest one. The first misses blocks before a gap, and the second those in an archive.

**Cost.** One more round for each page that only the home replica's archive supplies. A liar can shorten pages with it, as it could with its own pages. A replica of 0.3.0
cannot answer it, which delays each such page by a query timeout.

**Tests.** `the_home_archive_cannot_skip_blocks_that_follow_another_replicas_oldest_one`. `audit_detects_altered_bytes_with_valid_checksums_and_statements_report_pruning` sends
the query to real replicas.
