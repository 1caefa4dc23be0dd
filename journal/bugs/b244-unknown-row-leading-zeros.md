# B244: an unknown row skipped the check of leading zeros

**Found by** a model that tested the clients and had not written them, by reading.

**Symptom.** A run of `555` ended with the row unknown and unpaid. A copy then paid `000555`, and the rerun paid `555`.

**Cause.** The rerun relied on the first run's check, which was older than that payment.

**Fix.** Every row that is to be sent is checked.

**Test.** `an_unknown_row_stops_at_a_later_payment_with_other_leading_zeros`.

**Cost.** A rerun repeats the lookups, and needs `--new-list` again if the first run did for that reason.
