# B4250 to B4252: A rejection of another use of a reference

**Found by** a model that checked the [final negative statuses](../final-negative-statuses.md) against the code, and had not written it. Tests on four real replicas then showed each.
**All three are open, and no fix was tried**, for lack of time. Each gives `RJCT` for a transaction that has, or may have, taken effect.

| Id | Symptom | Cause | Test that is expected to fail |
|---|---|---|---|
| B4250 | An instant payment settled, its record was dropped, and its repeat was rejected for lack of funds. An enquiry by its UETR got `RJCT AM04`. | An enquiry takes the latest verdict under a reference, and no query finds an earlier debit. The repeat executes because of [B810](b810-uetr-settles-again.md). | `test_an_enquiry_does_not_get_the_rejection_of_a_settled_payments_repeat` |
| B4251 | A standard transaction of one day got the rejection of the next day's instant payment with its `TxId` and its content. | The ledger answers with the retained record. The fix of [B4200](b4200-later-rejection-is-imported.md) compares the days only for a dropped one. | `test_a_retained_rejection_answers_no_transaction_of_an_earlier_day`, which does not pay the earlier day's transaction first |
| B4252 | A recall was delivered, and its record expired. A copy with a part that no transaction carries got `RJCT CH17`. | `send_recall` searches the history for an expired claim only if the copy has no fault. | `test_a_faulty_copy_of_a_recall_is_not_rejected_after_its_record_has_expired`. No test has a recall of an earlier release. |

B4200 leaves nothing else that is wrong: its repeat stays `PDNG`.
