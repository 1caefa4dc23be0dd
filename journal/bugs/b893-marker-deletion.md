# B893: deleting the markers left all members rejoining

**Found by** a model that tested the operator's procedures and had not written them.

**Symptom.** All volumes were rolled back, and the markers stopped the cluster. After their documented deletion, all members stayed `rejoining`.

**Cause.** The first start logged the rejoin, and nobody could order one.

**Fix.** If the marker is the only evidence, the log writes that record just before its first progress. Until then the marker alone keeps the replica rejoining, so deleting it equals deleting it before the first start.

**Rejected.** Clearing a logged rejoin when the marker is absent: a member that has begun to catch up must finish it.

**Cost.** A marker that is lost after a start, and before any progress, is no longer made up for by the log.

**Tests.** `test_cluster_continues_from_old_copies_once_the_markers_are_deleted` and `rejoin_that_only_the_marker_caused_is_logged_before_the_log_advances`.

**A race in the test.** It once stopped two members a block before the others. They then fetched that block, which keeps their rejoin, as the manual says. The test now waits until all are idle at one height before it copies.
