# B250: an ACSC from before rules version 4 was paid again

**Found by** a model that tested payment files and had not written them.

**Symptom.** Under rules version 3, a message that repeated a settled transaction got `ACSC` and exit code 0. After the activation and the payment's window, its delivery to another path paid again.

**Cause.** The run assumed that its rejected request had made a record, and version 3 makes none.

**Fix.** The run reads the record from the table. Without it, the run names the cause and exits with 5, and a rerun after the activation makes the record.

**Open.** Without that rerun another path still pays, for the reason in B182. Two more options fail. Reporting `PDNG` instead of `ACSC` changes nothing that the other path can read.
And under version 3 only a settlement writes to the reference table, so no request leaves a marker without moving money. A search of the history for every unused UETR was not built: once blocks are pruned it would have to stop every first delivery.

**Test.** `a_repeated_settlement_is_incomplete_until_rules_version_4_records_it`. `a_repeated_settlement_of_rules_version_3_is_final_without_a_rerun` is expected to fail.

**Cost.** One more query for a message that repeats a settlement, and exit code 5 for it until the activation.

**Closed** with B182: after the upgrade to version 5, such a message stops at another path.
