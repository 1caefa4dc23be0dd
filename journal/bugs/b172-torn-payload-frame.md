# B172: a torn payload frame fails the audit

**Found by** a model that tested the operator's tools and had not written them, by reading.

**Symptom.** After a kill and a torn last frame of a `.payloads` file, `audit` would exit with 6 for a request that the replica had yet to copy.
The storage test shows what the reader returned; the command was not run on that state.

**Cause.** Any invalid bytes counted as damage at all heights of their bucket, also an append in progress, or one that a crash had interrupted long before.

**Fix.** Invalid bytes that are shorter than a header, or than the frame that they start, are no damage. What they lack is missing: exit code 5,
for the own bank's requests after 30 s. Custody still checks the bucket again.

**Cost.** A truncated file gives 5 instead of 6. A power loss that leaves zeros in a frame still gives 6 until the replica has fetched what the bucket lacks.

**Tests.** `an_interrupted_append_is_no_damage_but_an_overwritten_header_is`.
