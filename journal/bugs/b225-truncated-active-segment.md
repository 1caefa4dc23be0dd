# B225: a member with a truncated active segment stayed healthy

**Found by** a model that tested the file check of [B191](b191-deleted-archive-files.md) and had not written it.

**Symptom.** After `truncate` on the active segment of a running member, it was `healthy` with the full margin and lacked up to 255 blocks, until a read, a scrub or a restart.

**Cause.** The writer continued at its offset and left a hole. The check tests each file's last frame, which was a new and valid one. A `.fill` file that grew again hid its loss likewise.

**Fix.** Each writer compares the file's length with the expected one before it appends. The log then stops the replica, as for a deleted segment, and the next start finds the loss.
A fill checks its bucket first. Testing the first frame too would miss a truncation that keeps it.

That alone failed in one of four runs on real processes, evidently because the truncation fell between the `fstat` and the write. So the check also asks for holes (`SEEK_HOLE`)
between a bucket's first and last frames.

**Cost and limits.** One `fstat` for each group of the log, and one check of a bucket when a fill turns to it. The member needs a restart.
A bucket that spans a hole is read in each pass, also if the file system made the hole from a payload of zeros. Where it reports no holes, that race is left to recovery and the scrub.

This fix caused [B252](b252-truncation-looks-torn.md) and [B254](b254-truncated-spare-segment.md).

**Tests.** `a_truncation_of_the_active_segment_stops_the_log_and_the_next_start_finds_the_loss`, `a_hole_before_the_last_frame_of_a_segment_makes_its_blocks_damaged` and `appends_to_a_lost_fill_file_do_not_hide_the_loss`.
