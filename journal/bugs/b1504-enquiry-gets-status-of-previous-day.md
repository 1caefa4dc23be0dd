# B1504: An enquiry got the status of yesterday's payment with its `TxId`

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** Its payment had not arrived, and it stated today's date. It got `ACSC` or `RJCT`.
- **Cause:** No date was compared.
- **Fix:** That of [B1510](b1510-date-of-original-is-ignored.md). An enquiry's `AccptncDtTm` counts as its date.
- **Cost:** An enquiry with the new date of a repeat is `PDNG`, although that repeat gets the first result.
- **Test:** `test_an_enquiry_by_a_transaction_id_matches_the_date_and_the_message`.
