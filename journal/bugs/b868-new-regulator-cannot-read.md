# B868: A new regulator could not read an hour of payments

**Found by.** A model that retested the known issues and had not written the code.

**Symptom.** Running terminals and gateways omitted a regulator that had just been named, without any faulty replica.

**Cause.** The ledger accepts the previous setting, also "no regulator", for an hour unless the proposal revokes it, and the command did that only with `--revoke`.

**Fix.** `propose regulator-key --public-key` always revokes. No rule changes.

**Cost.** A running terminal's next payment without a reference can get `outdated_keys`, and an HTTP terminal must fetch the directory again.

**Test.** `test_a_new_regulator_reads_the_next_payment_of_a_running_client`.
