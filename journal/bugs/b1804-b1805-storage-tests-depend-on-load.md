# B1804, B1805: two storage tests failed under load

**Found by** a run of all tests, and then by running the storage tests many times in parallel. Both tests were wrong, and the product was not changed.

| Id | Test | Cause | Now |
|---|---|---|---|
| B1804 | `start_reads_only_the_prefix_of_a_chunk_…`, 22 of 300 runs | It damaged a chunk while the store was open, so the scrub could report that first. | It damages the chunk after the store is closed, and starts only once where the damage must stay unknown. |
| B1805 | `log_waits_while_the_segment_writer_is_blocked`, 1 of 24 runs | The log stopped at 34 files in every run that reached the limit. With files of 1 MiB, a group of writes can double their length, so they had 48 to 75 MiB against the test's 64. | It permits 36 files. At the usual 1.4 MiB, 64 MiB were 45. |

**Second reader.** A model that had not written the changes found both a little weaker, and restored the checks. B1804's second start shows that a start leaves no mark of damage, and a mere replay starts no scrub, so it runs twice again.
B1805's count of files no longer bounded the bytes, so a log that stopped rolling over would have passed. Each file must now also stay below 4 MiB. On a loaded machine, they then passed 150 of 150 and 24 of 24 runs.
