# B845: an archive with a gap was "complete"

**Found by** two models that tested the operator's tools and recovery, and had not written them.

**Symptom.** `archive status` exited with 0 beside a gap. With `start_height` above a gap, a replaced archive never fetched the required blocks below it, and its member stayed faulty.

**Cause.** The command ignored a gap that was only `pending`. `start_height` ended both the reports and the fetching.

**Fix.** A pending gap below an archived height gives 5, after 2 s for uploads in progress. Heights below `start_height` are fetched if a peer has them, and both commands report those that the own replica requires.

**Cost.** With `start_height`, the peers are asked at intervals that double up to a day, and the archive may gain older blocks than before.

**Tests.** `test_archive_with_a_gap_is_not_complete` and `blocks_below_the_start_height_are_fetched_but_not_reported`.
