# B921: the metadata of a large block exceeded a message

**Found by** a model that tested limits and had not written the code, by reading. It was reproduced with the real store and downloader, not on real processes.

**Cause.** A cut may hold the windows of all lanes, 372 MiB by default. The metadata that fills a gap has 17 to 29 bytes for each entry, and had to fit one message of 16 MiB.
With the smallest requests, a block after a stall can exceed that. A member that lacked the block could then fetch it only from its own archive.

**Fix.** A response that would exceed a message is shortened, and a single such block is sent without its results. The requester then fetches those in pieces of 8 MiB, as the chunk with the highest index, and the rebuilt entries verify them.
No message has a new form: a replica of 0.5.0 discards that metadata as useless, and is never asked for a piece.

**Rejected.** A rule that limits a cut, which would not help the blocks of earlier rules.

**Cost and limits.** Each piece costs its source a read of the whole block. Both members need 0.6.0.

**Test.** `results_of_the_largest_block_arrive_in_messages_that_fit_a_link`.
