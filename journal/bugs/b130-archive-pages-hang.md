# B130: One archive's empty pages hung `feed --all`

**Found by.** A model that tested the clients' fixes and had not written them.

**Symptom.** In a block that all had pruned, a liar advanced `next` by one index for each page. The command still ran after 14,000 queries.

**Cause.** Any progress of one archive sufficed.

**Fix.** An empty page must finish a block, so the pruned blocks bound their number. With `--without-receipts`, a liar can still invent rows
in pruned blocks without end.

**Cost.** None.

**Test.** `an_empty_page_of_one_archive_must_finish_a_block`.
