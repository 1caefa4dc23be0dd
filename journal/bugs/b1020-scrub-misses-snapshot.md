# B1020: the scrub never read the snapshot

**Found by** a model that tested the core and had not written it.

**Symptom.** A flipped bit in a page of references left the margin at 1 for three scrub periods. One lost disk and one repeated payment then stopped the cluster.

**Cause.** Only one snapshot in 64 read a shared chunk back, and `scrub_age_s` ignored that.

**Fix.** Each pass ends with the chunks of the latest snapshot. After damage the member is `missing_history` until the next snapshot, which writes the chunk again, or stops the replica so that its start fetches the page.
A failed read counts as damage only after 20 attempts.

**Cost.** A pass also reads and hashes the snapshot.

**Test.** `damaged_chunk_is_reported_until_a_snapshot_has_replaced_it`.
