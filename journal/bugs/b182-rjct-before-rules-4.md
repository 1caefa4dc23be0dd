# B182: An RJCT from before rules version 4 is paid at another path

- **Found by** a model that tested the fix of K8 and had not written it.
- **Symptom:** After the activation, a second delivery without the results paid a transaction that had got RJCT before it.
- **Cause:** Rules version 3 records no rejection, and a rerun assumed that any rejection with a position was recorded.
- **Fix:** Every rerun records all of its message's earlier rejections, by requests for an amount of zero.
- **Second fix:** That rerun ignored `bank_suspended`, `not_authorized`, `reference_table_full` and an expiry, and exited as if it had recorded the rejection. It now names the cause and exits with 5. The ledger still records nothing for a suspended bank, whose keys must not write to its table.
- **Third fix:** This release reports no new RJCT without a record (B255).
- **Open:** After an RJCT of release 0.3.0, a delivery to another path still pays before the activation, or before that rerun. Version 3 blocks must execute unchanged, so the ledger's state is the same as for a first delivery, which must be paid. Refusing messages from before the activation was not implemented: no header or query gives a terminal its certified time, and a sound limit would refuse every new message for a day, because `CreDtTm` may be that far ahead. The exposure ends one window after the activation.
- **Cost:** A rerun sends one request for each rejected transaction without a record (B196).
- **Test:** `deliveries::a_rerun_records_a_rejection_of_rules_version_3` and `a_rerun_reports_a_rejection_that_it_could_not_record`, and `test_a_rerun_fails_until_it_has_recorded_an_earlier_rejection`. `a_rejection_of_rules_version_3_is_final_without_a_rerun` is expected to fail.

## Closed by the upgrade to version 5

The conversion is the certified time that was missing. It stores the last old block's ledger time as `unrecorded_until`, if the cluster has run version 3.
A message stops if it would send a transaction without a record or an old result, unless its date or its `CreDtTm` is later.

| Other design | Why not |
|---|---|
| The ledger refuses every unrecorded payment with a final rejection whose day had begun | No message could be paid on the day of the upgrade. |
| The conversion reads the old rejections from the history | Members have pruned different blocks, so they would not sign one snapshot. |

A new message that repeats such a transaction is executed, as the manual of 0.3.0 promised for any second delivery. So is a copy whose `CreDtTm` was more than 2 s ahead of the stop, once that time has passed.

`check_second_delivery` in `scripts/check_upgrade.py` pays the rejected transaction at e99b4fe, and passes now.
