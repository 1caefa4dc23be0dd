# B883: one bank's reads occupied both read threads

**Found by** three models that tested archives, limits and extreme values on real processes, and had not written the code.

| Symptom | Cause | Fix |
|---|---|---|
| With S3 at 25 ms, one hub's stream of pruned rows made other banks' two-phase payments time out. | Reads of the archive ran on the two threads for all reads. | A read first runs without the archive. If it needs a pruned block, it starts again in a second pool of four threads. |
| Those rows never arrived. | A page ended by a count of blocks, which allowed 800 sequential GETs. | Pages, summaries, receipts and resolutions end after 1 s in the archive. |
| With 2,500 segments, lookups of unused references delayed another bank's feed by 10 s. | One job searched every segment, and turns counted reads. | A search pauses every 20 ms, and continues from a queue apart from its bank's other reads. Banks get equal time. Long reads do not queue at the driver, and a read that has waited for 5 s is refused. |
| 5,000 timeouts in one block made the replicas read 160 times their remittances. | Each page of 18 rows loaded the remittances of all remaining rows. | They are loaded in the order of the rows, until the page is full or 16 MiB came from earlier blocks. |

A peer's request for a pruned block read the archive too, on the threads whose jobs execution waits for. Those requests now have two threads of their own, which the peers share in order of arrival.

A search has no limit that yields a result. It ends with the true one, or as `busy` after 60 s. So the limit of 256 blocks is gone too, by which repeats of a reference hid a credit (part of B900).

**Why a clock.** A fixed charge for an archive read is wrong by a factor of 100 for either a local directory or S3. The driver passes its clock to the job, as it passes `now` to the core,
and the simulator passes one that stands still. Pages from the disk still end by a count, so their length does not depend on the machine's load.

**Cost.** Six more threads. A read that needs the archive repeats its part on the disk. Reads of over 50 ms leave a thread idle until the core has seen the previous one end.
A statement's summary takes a round trip for each 200 ms.

**Tests.** `long_reads_do_not_queue_at_the_driver`, `reads_that_wait_for_the_archive_leave_the_disk_to_all_banks`, `backlog_of_long_reads_is_refused_once_its_terminals_have_left`,
`long_searches_pause_and_end_with_the_true_result`, `search_that_meets_a_gap_is_refused`, `request_for_a_pruned_block_gets_a_job_for_the_archive`, `pages_from_a_slow_archive_are_short_and_omit_no_row`, `page_of_resolutions_loads_few_remittances_beyond_its_rows`.
