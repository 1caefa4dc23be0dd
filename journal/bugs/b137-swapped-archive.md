# B137: an archive that is swapped for an older copy stays healthy

**Found by** a model that tested the fix of B134 and had not written it.

**Symptom.** Two renames replaced a running member's archive with a backup. The fault margin stayed 1, and one replaced disk then lost over 600 blocks.

**Cause.** Only a missing or empty marker caused a new listing, and the backup had a marker.

**Fix.** A change of the directory's device or inode does so too. **Cost:** one `stat` for each check of the volume.

**Test.** `a_volume_that_is_swapped_for_a_marked_one_is_listed_again`.
