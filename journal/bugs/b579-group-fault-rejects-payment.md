# B579: A wrong group header rejected a settled payment

**Found by.** A model that tested the gateway as a hub.

**Symptom.** A settled transaction got `RJCT` when it was delivered again under a wrong `NbOfTxs`, or twice in one message. A hub would pay it again under a new UETR.

**Cause.** The gateway gave those statuses without the ledger.

**Fix.** A fault of the group gives no transaction a status. Duplicates go to the ledger, and a malformed transaction is rejected only if its reference has no record.

**Test.** `test_no_copy_of_a_settled_transaction_is_rejected` and `test_a_fault_of_the_group_gives_no_transaction_a_status`.
