# B603: a looping link, a foreign name or a slow link stopped an archive's uploads

**Found by** a [restored test](../weakened-tests.md), and by a model that tested the archive and had not written it.

| Symptom | Cause | Fix |
|---|---|---|
| A symbolic link that loops stopped all uploads to its directory | The library follows links while it lists | A directory is listed by names alone |
| So did an S3 key with `//` | The library fails a listing at one key that it cannot parse | The service lists only the names that start like a segment's |
| At 12 Mbit/s, 80 MB were resent without end | The library allows 30 s for a request, with eight parts of 10 MiB in flight | Four parts of 5 MiB have 60 s, which each timeout doubles, up to 16 minutes |
| Each stop during a write left a staging file | Nothing deleted them | The periodic listing deletes those of earlier processes |

**Cost.** A dead connection delays an upload by 60 s or more, instead of 30 s. Fewer bytes are in flight on a fast link.

**Tests.** `foreign_entries_are_ignored_and_replace_no_lost_file`, `test_bucket_on_loopback_is_reached_without_a_proxy_despite_a_foreign_key` and `staging_files_of_an_earlier_process_are_deleted`.
The first replaces a test that asserted the bug. The slow link has no test in CI, since it would take minutes.
