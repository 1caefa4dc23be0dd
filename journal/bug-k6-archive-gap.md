# K6: an archive lacks what all peers pruned during its outage

- **Found by:** The project's own notes.
- **Symptom:** A member with an archive is down while the others, which have none, prune. Its audit then exits with 5 for good.
- **Cause:** No copy of those blocks is left when it returns.
- **Fix:** None; it is open. The gap is counted and logged. Archives at f + 1 members, or retentions longer than any outage, avoid it.
- **Rejected:** Keeping blocks for a silent member: one faulty member could then fill every disk.
- **Tests:** `test_archive_has_the_blocks_of_an_outage`, which is expected to fail.
