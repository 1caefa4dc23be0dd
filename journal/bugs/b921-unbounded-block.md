# B921: nothing bounds a block's requests

Open. **Found by** a model that tested limits and had not written the code, by reading. It was not seen on real processes.

**Cause.** A cut may hold the windows of all lanes, 372 MiB by default. The metadata that fills a gap has 17 to 29 bytes for each entry, and must fit one message of 16 MiB.
With the smallest requests, a block after a stall can exceed that. A member that lacks the block could then fetch it only from its own archive.

**What a fix needs.** Either a rule that limits a cut's requests, since a faulty leader ignores a local limit, or metadata in pieces on a new link version. Neither was tried.

**Test.** `metadata_of_the_largest_block_fits_a_message` is expected to fail.
