# B2805: a restore followed the ledger for ever

**Found by** a model that tested the operator's tools and had not written them.

**Symptom.** While the ledger grew faster than a peer served it, `archive restore` never ended, and held back the own upload.

**Cause.** A restore asks the peers for all later heights, since an empty data directory names none. So it fetched each new segment too, and locked those heights against the upload.

**Fix.** Beyond the heights that were known at its start, a pass ends with the first segment that has a block from after that start. The time is that of a verified header, so no peer can end a pass early. A time that is over 60 s ahead of the own clock does not count.

**Cost.** One read of a footer for each such segment.

**Test.** `restore_ends_with_the_first_segment_that_is_newer_than_its_start`, which fails by its assertion without the fix.
