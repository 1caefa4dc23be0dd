# B2707: A pacs.002 that named another payee accepted a reservation

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** An `ACCP` with another bank in `OrgnlTxRef/CdtrAgt` settled this bank's reservation.
- **Cause:** The parser replaced the stated payee's bank with the gateway's.
- **Fix:** Such an answer is `PDNG NOOR`.
- **Cost:** If the payee's BIC moves during a reservation, its answer must omit that agent.
- **Test:** `test_an_answer_that_names_another_payee_accepts_nothing`, which fails without the fix.
