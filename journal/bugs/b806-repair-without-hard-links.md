# B806: without hard links, damage was never repaired

**Found by** a model that tested the archive and had not written it.

**Symptom.** On a volume that refuses `link`, one damaged byte left its heights `missing` for good.

**Cause.** The library copies a local file by a hard link, and the copy to `damaged/` precedes each repair.

**Fix.** If the copy fails, the file is read and written. It costs the file's size in space and memory.

**Test.** `volume_without_hard_links_keeps_the_damaged_file`.
