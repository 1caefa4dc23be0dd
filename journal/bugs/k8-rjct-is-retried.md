# K8: RJCT was final, but the transaction could still be paid

- **Found by** the project's own manual, as a known limit.
- **Symptom:** A rerun, or a second delivery to another path, paid a transaction whose rejection the sender had been told.
- **Cause:** Reading the results dropped every rejection, and the ledger kept none.
- **Fix:** A message's results keep each rejection. Its requests also carry the nonce tag `last`, for which rules version 4 records a rejection in the reference table, under a key of its own. So only a settlement takes a reference, and a CSV row is still retried. The record lasts as long as a reference, so the age of a message protects it as it does a payment. A conflict, which a run finds without a request, is recorded by a request for an amount of zero. The pacs.002 says RJCT only of a recorded rejection, and otherwise PDNG.
- **Rejected:** Searching the history for the rejected entry. No query finds it by reference, blocks are pruned, and two concurrent deliveries would both find nothing: one could then report RJCT while the other pays. Only the ledger orders them. A new operation instead of a tag would have touched every decoder for one bit.
- **Cost:** Each rejection of a transaction uses a record of the table for a window. A correction needs a new UETR or `RtrId` at every path. `not_authorized`, `bank_suspended` and `reference_table_full` give PDNG and are retried, because such a key must not or cannot write to the table. Before rules version 4 is active, only the results keep a rejection.
- **Test:** `test_a_rejected_transaction_stays_rejected`, `test_a_rejection_that_the_ledger_cannot_record_is_pending`, `deliveries::a_conflict_is_not_paid_at_another_path_once_its_reference_is_free`, and `crates/ledger/tests/ledger/final_rejections.rs`.
