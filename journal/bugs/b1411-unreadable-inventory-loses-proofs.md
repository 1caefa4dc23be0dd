# B1411: an inventory that was unreadable at the start lost its proofs

**Found by** a model that tested the operator's tools and had not written them, by reading. A unit test then reproduced it.

**Symptom.** After 20 s of read errors at a start, the archive overwrote `inventory.json`. Segments below a gap and a key change then stayed `missing`, unless f + 1 peers had them.

**Cause.** The timeout treated the file as replaceable, although since B830 it has proofs that cannot be repeated.

**Fix.** After a key change, the process runs from memory until it has read the file once, and reports the error.

**Cost.** If the error lasts, each start verifies all segments, until the operator restores or deletes the file.

**Test.** `inventory_that_is_unreadable_at_the_start_keeps_its_proofs`.
