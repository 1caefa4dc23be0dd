# B136: the scrub overtook the archive's listing

**Found.** By CI on a loaded machine: after one scrub pass over two damaged blocks, three heights counted as unarchived.

**Cause, by reading.** A listing removes the ends of each run of heights until it has read their buckets, but it counted as
finished before that. The scrub could skip those heights and end its pass meanwhile. In a second race, an update that had trusted
a height marked it as archived again after the scrub had failed to read it.

**Fix.** Other callers wait until the listing has read those buckets. An update omits the heights whose read failed while it ran.

**Tests.** `no_pass_ends_before_the_listing_has_read_the_doubtful_buckets` blocks the listing with a FIFO, and fails without the fix of the first race. Only
`a_damaged_frame_header_costs_one_block_and_the_original_file_is_kept` shows the second, and only by chance.
