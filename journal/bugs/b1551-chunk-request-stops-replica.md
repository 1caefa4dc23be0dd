# B1551: a request for an unfinished chunk stopped a correct replica

**Found by** a model that tested the core with a faulty member, and had not written it.

**Symptom.** A member asked for the next page of references while its peers wrote their snapshot. They stopped with "a page of payment references in the snapshot is unreadable", on intact disks.

**Cause.** Any failed read removed the chunk from the index, also a read that had opened the file before its writer finished and indexed it.

**Fix.** After a failure, the read is repeated if the chunk is indexed by then, and only that second failure removes it. So one transient error no longer does either.

**Cost.** A second read of a damaged chunk.

**Test.** `read_of_an_unfinished_chunk_does_not_discard_the_finished_one`.
