# K21: three kinds of damage stop pruning or the replica

- **Found by:** The project's own notes.
- **Symptom:** A damaged, unarchived block that no peer has pauses pruning. A damaged page of references stops the replica. An undecodable
  record with a valid checksum ended the start with an error that did not name it. A consensus record caused a panic, and only after the handshake.
- **Cause:** The first two are promised: pruning removes nothing that the archive lacks, and the next start fetches the page. The third
  needs a faulty program or an edit. Consensus records were first decoded when their protocol started.
- **Fix:** The start fails with exit code 1, before the replica signs anything, and the log keeps the record. The error names its file and offset, or for a
  consensus record its epoch and index. Since B9, a read error that passes no longer pauses pruning for good.
- **Decision:** Such a record is not damage. The promise of a rejoin covers bytes that differ from those written, and the checksum shows that these do not.
  A faulty program would write one at many replicas, and more than f rejoins halt the cluster for good. A refused start can be repaired by a corrected program.
- **Cost:** The consensus records of the running epochs are decoded once more at a start.
- **Tests:** `a_damaged_block_stops_pruning_across_restarts_until_it_is_repaired`, `a_damaged_page_stops_its_replica_and_is_fetched_at_the_next_start`,
  `an_undecodable_consensus_record_stops_each_start_with_an_error_that_names_it`, and `an_undecodable_record_with_a_valid_checksum_is_named_and_kept`.
  The last replaces an expected failure that demanded a rejoin. Without the fix, the third fails because the lone replica keeps running.
