# B1512: A return ignored its original's agent

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** `InstdAgt` named one bank and `OrgnlTxRef/DbtrAgt` another. Both had paid that `TxId`, and the first got the return.
- **Cause:** An instruction agent replaced the original's.
- **Fix:** Two agents of one side that name different members give `RC01`.
- **Cost:** After a BIC has moved, a return must omit it from `OrgnlTxRef`.
- **Test:** `test_a_return_is_not_paid_if_its_agents_name_two_payers`.
