# B171: an incomplete backup passes its audit

**Found by** a model that tested the operator's tools and had not written them, by reading.

**Symptom.** `audit --archive-directory COPY` would exit with 0 for a copy without its `.payloads` files, and for an empty directory.
The storage test shows what the reader returned; the command was not run on that state.

**Cause.** The reader merged `data/` with the copy, so only pruned buckets were checked.

**Fix.** With that option, the audit ignores `data/` from `archive_start_height` to the copy's last block. An empty copy is to hold all complete buckets.
The first version went to the end of that block's bucket, so on a real cluster a complete copy with a partial last bucket gave exit code 5.

**Cost.** A payload that is archived between the copy and its audit gives exit code 5. The option no longer checks `data/` at those heights.
A copy that lacks only its latest blocks still passes: it equals an older one, and under load every copy is older than its archive.

**Tests.** `the_data_directory_hides_nothing_that_an_isolated_archive_lacks`. `audit_detects_altered_bytes_with_valid_checksums_and_statements_report_pruning` audits a complete copy.
