# B304: an undated return settled after its final conflict

**Found by** a model that tested payments on real processes.

**Symptom.** A return without a date got `reference_conflict` as a final rejection. Its repeat settled once the other payment's record had expired.

**Cause.** Such a return is accepted until its credit's window ends, but renewed no record, as if it ended with its request.

**Fix.** It renews the record for the time of its credit, like a payment with that acceptance time.

**Test.** `the_conflict_of_an_undated_return_lasts_for_its_return_window`.
