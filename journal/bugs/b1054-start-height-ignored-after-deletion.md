# B1054: `start_height` had no effect until a second restart

**Found by** a model that tested these fixes and had not written them.

**Symptom.** After the deletion and exclusion of the first segment, `archive status` listed its heights as missing despite `start_height`.

**Cause.** Heights that the running process had seen disappear counted as required, whatever `start_height` was.

**Fix.** They are optional like all lower heights. A new optional height resets the interval at which the peers are asked, so a loss is still repaired at once.

**Cost and limits.** A loss below `start_height` that no peer can repair shows only in the log, unless the replica requires those blocks.

**Tests.** `deleted_segment_below_the_start_height_is_not_reported`.
