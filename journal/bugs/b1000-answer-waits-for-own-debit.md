# B1000: The manual's acceptance loop let credits time out

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** While one of its own debits was reserved, a bank that ran the loop let 10 of 15 credits time out.
- **Cause:** The feed also has the reservations of debits. The ledger skips their answers, but `answer_reservations` waited for their results.
- **Fix:** After 200 ms the client fetches the reservations that lack a result, and returns those of its own debits as `reserved`. A client does not know its bank, so it learns that from which payer's status it may read. `wulan accept` refuses such a position.
- **Cost:** A page with an open debit takes 200 ms and two queries longer.
- **Test:** `test_an_answer_does_not_wait_for_the_payee_of_an_own_debit`.
