# B1623: An enquiry about a settled payment got the next day's `RJCT`

- **Found by** a model that tested these fixes and had not written them.
- **Symptom:** It stated the first payment's `OrgnlMsgId` and `OrgnlEndToEndId`, or a date that the second one's message had too.
- **Cause:** The fix of B1504 took a value that it could not compare for a match, and dropped `OrgnlMsgId` and `AccptncDtTm` beside any date.
- **Fix:** A rejection answers an enquiry by `TxId` with further ids only if it has the date. `AccptncDtTm` prevails for an instant payment, and `OrgnlMsgId` counts if only the message has the date.
- **Cost:** Such an enquiry without a date is `PDNG`, with a text that asks for it.
- **Test:** `test_an_enquiry_by_a_transaction_id_matches_the_date_and_the_message`, `test_the_acceptance_time_of_an_enquiry_prevails_over_its_date`.
