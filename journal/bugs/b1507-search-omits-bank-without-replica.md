# B1507: The search for a credit omitted the banks without a replica

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** An enquiry about an unsent return got the `RJCT` of a forwarded payment, as in B1074, if such a bank had paid the credit.
- **Cause:** The search took its banks from the committee.
- **Fix:** It takes them from the participants.
- **Cost:** One more query for a message that needs the search.
- **Test:** `test_a_credit_of_a_bank_without_a_replica_makes_an_enquiry_ambiguous`.
