# B171: an incomplete backup passes its audit

**Found by** a model that tested the operator's tools and had not written them, by reading.

**Symptom.** `audit --archive-directory COPY` would exit with 0 for a copy without its `.payloads` files, and for an empty directory.
The storage test shows what the reader returned; the command was not run on that state.

**Cause.** The reader merged `data/` with the copy, so only pruned buckets were checked.

**Fix.** With that option, the audit ignores `data/` from `archive_start_height` to the copy's last bucket. An empty copy is to hold all complete buckets.

**Cost.** A payload that is archived between the copy and its audit gives exit code 5. The option no longer checks `data/` at those heights.
A copy that lacks only its latest buckets still passes: it equals an older one, and under load every copy is older than its archive.

**Tests.** `the_data_directory_hides_nothing_that_an_isolated_archive_lacks`.
