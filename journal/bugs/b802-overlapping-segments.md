# B802: overlapping segments hid damage, and a restore created them

**Found by** a model that tested the operator's procedures and had not written them.

**Symptom.** After the documented restore from a copy, `restore --verify` said "no gap" beside a damaged file. `archive restore` also stored the open segment in about 20 parts that nobody could complete.

**Cause.** The scrub and the readers chose among overlapping segments by their ends, and the repair by their starts. The restore took every height that the data directory had.

**Fix.** One catalog holds what the process knows of each segment. The scrub and the audit verify all of them, the repair handles each that is incomplete or overlaps another, and readers get the most complete.
A height counts as archived by its best verified segment. Above the last closed segment, a restore takes only what a peer's archive lists, and no incomplete part of what the replica will seal.

**Rejected.** Ignoring covered segments: an interrupted upload of a longer one would hide intact shorter ones.

**Cost.** Overlapping segments are read once after each start.

**Tests.** `damage_is_repaired_in_each_of_overlapping_segments`, `interrupted_upload_of_a_longer_segment_hides_no_other` and `restore_leaves_the_open_segment_to_the_upload`.
