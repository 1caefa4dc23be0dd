# B227: an idle replica did not write its deleted manifest again

**Found by** a model that tested storage and had not written it.

**Symptom.** The member stayed `healthy`, and its next start refused the whole data directory.

**Cause.** Only a change saved the manifest, and no check read it.

**Fix.** Each step of the file check reads it, and saves it from memory if no copy is valid. A deleted or replaced directory does not receive it.

**Cost and limits.** One small read for each step. A stop before the next step still loses the directory.

**Test.** `a_lost_manifest_is_written_again_by_an_idle_replica`.
