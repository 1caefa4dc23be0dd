# B869: plaintext settled although encryption was required, and nothing reported it

**Found by** a model that compared the manual's defaults with real processes, and had not written the code.

**Symptom.** A replica that had just been cut off stated the old key directory, and admitted a plaintext payment. Every member stored it, and no status or audit said so.

**Cause.** Only the admitting replica checks encryption.

**Fix.** Every replica examines the batches of each block, and raises the warning `plaintext_ordered`, which also enters the log and the timeline. That parses each fully stored request once more.

**Open.** The payment still settles, and its text is exposed: a refusal to ack would need a time on which all agree, and comes after the batch was sent. A shard does not show whether its remittance is plaintext, so under `coded` a faulty owner can hide that.
The audit does not count such payments.

**Test.** `plaintext_is_reported_for_a_day_once_encryption_is_required`. `test_a_replica_that_was_cut_off_orders_no_plaintext` shows the settlement on real processes. It is expected to fail, but depends on a race, so it may pass.
