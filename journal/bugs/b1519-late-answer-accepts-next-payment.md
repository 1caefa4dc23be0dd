# B1519: Yesterday's pacs.002 accepted today's reservation

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** The payer had used the `TxId` again. The repeated acceptance stated yesterday's date and `OrgnlMsgId`.
- **Cause:** Neither the search nor the index of reservations compared them.
- **Fix:** That of [B1510](b1510-date-of-original-is-ignored.md). The index keeps both values.
- **Cost:** As there.
- **Test:** `test_an_answer_by_a_transaction_id_matches_the_date_and_the_message`.
