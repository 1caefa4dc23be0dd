# B138: one unreadable payload file disables the archive

**Found by** a model that tested the fix of B135 and had not written it. That fix caused it.

**Symptom.** With one archived file returning EIO, the member ignored its archive, and stopped archiving and pruning.

**Cause.** The sum of the payload files' lengths failed, and with it every listing.

**Fix.** Such a file counts as empty. The sum then differs from the marker's, so all payloads are checked. **Cost:** none.

**Test.** `a_payload_file_without_readable_metadata_does_not_disable_the_archive`.
