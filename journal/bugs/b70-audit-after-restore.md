# B70: the audit failed on good data after a restore

- **Found by:** A model that tested the operator's tools and had not written them.
- **Symptom:** `audit` kept exiting with 5 for a share that the archive held.
- **Cause:** A block that was executed again had a compact batch, and the audit counted only that copy.
- **Fix:** The reader and the store take the most complete form from both copies.
- **Cost:** None known.
- **Tests:** `a_share_counts_if_only_the_archived_copy_of_its_block_has_it`.
