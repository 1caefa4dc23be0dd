# K21: three kinds of damage stop pruning or the replica

- **Found by:** The project's own notes.
- **Symptom:** A damaged, unarchived block that no peer has pauses pruning. A damaged page of references stops the replica. An undecodable
  record with a valid checksum ends the start, with a panic if it is a consensus record.
- **Cause:** The first two are promised: pruning removes nothing that the archive lacks, and the next start fetches the page. The third
  needs a faulty program or an edit.
- **Fix:** None; the third is open. Since B9, a read error that passes no longer pauses pruning for good.
- **Rejected:** Rejoining after an undecodable record. A faulty program would write one at many replicas, and more than f rejoins halt the
  cluster for good. A refused start can be repaired by a corrected program.
- **Tests:** `a_damaged_block_stops_pruning_across_restarts_until_it_is_repaired`,
  `a_damaged_page_stops_its_replica_and_is_fetched_at_the_next_start`, and `an_undecodable_record_with_a_valid_checksum_is_damage`, which is
  expected to fail.
