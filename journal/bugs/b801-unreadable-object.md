# B801: an unreadable object stayed attested, and ended the scrub

**Found by** a model that tested the archive and had not written it.

**Symptom.** One object answered every read with status 500. It stayed `archived`, and damage in a later segment was never repaired.

**Cause.** The scrub returned at a transient error without advancing, and nothing turned a lasting one into a loss.

**Fix.** A file that fails two verifications, while the identity is readable, counts as damaged. The scrub and the repair go on to the next segment.
The file is replaced only by the rules of [B800](b800-listing-overwrites-archive.md).

**Cost.** Two failed reads in a row withdraw an attestation until the next repair pass, about 2 s later. `archive restore` waits up to 20 s for such a file.

**Test.** `unreadable_file_is_not_attested_and_ends_neither_the_scrub_nor_the_repair`.
