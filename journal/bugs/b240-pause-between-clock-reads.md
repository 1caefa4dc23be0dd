# B240: a pause between two clock reads shifts the replica's clock

**Found by** a model that read the code for the cause of one false `too_early` after a freeze of 22 s. It was not reproduced on real processes.

**Cause.** The sampler read Unix time and then the monotonic clock. A freeze between the reads made the replica's clock slow by its length, until the next sample.
The two reads are adjacent and run every 50 ms, so this is unlikely to explain that refusal.

**Fix.** The monotonic clock is read before and after Unix time, and all reads are repeated if those two differ by over 1 ms. It costs one more read.

**Test.** `pause_between_two_reads_does_not_shift_the_offset`.
