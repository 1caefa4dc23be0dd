# B835: One message got both final statuses

- **Found by** models that tested the gateway and the open leads, and had not written them.
- **Symptom:** An instant payment got `RJCT DT01`, and settled after a change of the time zone. A camt.056 got `RJCT` while its payment was reserved, and then `ACTC`. A delivered camt.029 got `RJCT` once its original was pruned or its BIC removed.
- **Cause:** These rejections depend on the ledger's state, and were not recorded. A recall's record includes its accounts and amount, which come from the original.
- **Fix:** The zone's rejection is recorded. A recall gets `PDNG` for every cause that depends on state. Its [claim](b813-derived-reference-of-a-return.md) shows that a conflict is with a copy, which gives `ACTC`.
  No query covers the records of recalls, so a request with a deadline in the past serves as one: it shows the record, and delivers nothing.
- **Cost:** A copy with a corrected date stays rejected. A new recall takes three ordered requests and two records, and its answer up to four and three. One that 0.5.0 delivered is `PDNG` once its original is pruned.
- **Test:** `test_a_rejection_that_depends_on_the_time_zone_is_recorded`, `test_a_recall_with_an_unknown_original_or_agent_stays_pending`, `test_no_transaction_gets_two_final_statuses`.
