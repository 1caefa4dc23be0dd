# B1530: The normal spelling of a rejected id got `RC01`

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** An id with two spaces got `FF01`, and its normal spelling then `RC01` with `same_account`.
- **Cause:** A rejection is recorded as a payment to its own account, which had no reason.
- **Fix:** The amount of that payment states `FF01` or `CH17`, and a copy or an enquiry reads it from the entry.
- **Cost:** One read for an enquiry about an invalid transaction. The record of any other fault, and one whose entry is pruned, keeps the earlier reason.
- **Test:** `test_another_spelling_of_an_id_neither_pays_again_nor_is_rejected`.
