# B4200: A settled payment got the rejection of a later one with its `TxId`

- **Found by** a model that checked the list of final negative statuses, and had not written it or the code. No release has it.
- **Symptom:** An instant payment settled before midnight, and another with its `TxId` was rejected after it. Once both records were dropped, the first one's repeat as a standard payment got `RJCT AM04`. Four real replicas showed it.
- **Cause:** The fix of [B810](b810-uetr-settles-again.md) imported the latest verdict under the reference, although a `TxId` is unique only within its day.
- **Fix:** The rejection of a later day's payment, or one whose entry cannot be read, is not imported. The import then only blocks the reference, and the repeat stays `PDNG`.
- **Cost:** One more read for a repeat of a rejected `TxId`. No query finds the earlier verdict, so such a repeat gets no final status. An enquiry about the later payment is `PDNG` too.
- **Test:** `test_a_rejection_under_an_id_answers_no_transaction_of_an_earlier_day`, which fails without the fix.

## A refuted lead

A rejection below an excluded block is imported without its reason, in the form that also stands for an unverified settlement. That gives no wrong answer.
The ledger answers that record with `content_not_comparable`, so the repeat and an enquiry are `PDNG`, `lookup` exits with 5, and nothing is paid.
Importing the reason would be wrong, since a lost block may have settled a copy. `test_a_rejection_below_the_gap_yields_no_final_status_and_no_payment` shows it.
