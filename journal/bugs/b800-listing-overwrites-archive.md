# B800: a failed or short listing made an archive overwrite its files

**Found by** two models that tested the archive's assumptions about libraries, and had not written it.

**Symptom.** After 10 s of `ESTALE` from `stat`, a short unmount or a truncated S3 listing, an archive replaced intact files with what one peer could supply, and kept no copy.
With one other archive lost, 20 of 20 remittances were gone.

**Cause.** A listing counted as proof of absence, and the write was unconditional. The library's local listing silently omits an entry whose `stat` fails.
An `EIO` counted as damage, so a repair built a poorer file from the rest. A poorer segment with other bounds also hid the richer one.

**Fix.**

- Only `NotFound` for an exact name shows absence. A listing that omits a known segment is checked by name, and a directory is listed without `stat`.
- A new file is created only under a free name: by a hard link in a directory, and after a read of the name elsewhere.
- A present file is copied to `damaged/` first, also if it only gains data. Its successor comes from an error-free read of it, or is complete and follows 20 s of failed reads.
- Overlapping segments and the copies in `damaged/` are sources of a repair, which also recovers what 0.5.0 moved there.
- The replica gets `busy`, not `too_old`, for heights that the inventory has, or had within 5 minutes. An empty listing no longer ends the scrub's pass.
- An unreadable inventory is an error for 20 s, and is then written again from memory.

**Rejected.** Conditional writes on S3, which not every service has. Recording every segment's name in the inventory, which would make it grow with the history.

**Cost.** Up to six more reads for each uploaded segment on S3, and a copy in `damaged/` for each extension. A file that stays unreadable is not replaced while the peers lack any of its contents.

**Tests.** `seeded_listing_and_read_faults_cost_no_content` injects failed, empty and short listings, read errors and unmounts, and compares each segment's contents after each check.
Also `segment_that_a_listing_omits_is_unavailable_and_not_pruned`, `unreadable_inventory_is_not_taken_for_an_empty_one` and `replaced_file_supplies_what_its_successor_lacks`.

`seeded_listing_and_read_faults_cost_no_content` has 40 seeds. Seeds 40 to 1,039 passed once too.
