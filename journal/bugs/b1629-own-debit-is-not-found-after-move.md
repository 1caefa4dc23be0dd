# B1629: A bank's own debit was not found after its BIC had moved

- **Found by** a model that tested these fixes and had not written them.
- **Symptom:** An enquiry with the UETR and the payment's `DbtrAgt` stayed `PDNG`.
- **Cause:** The agent selected a search for another bank's credit.
- **Fix:** If that finds none, the bank's own debit with the UETR matches if its message has the agent.
- **Cost:** One more query for an absent credit. A `TxId` still needs the position, since the BIC's new bank may use it too.
- **Test:** `test_a_credit_is_found_after_its_payers_agent_has_moved`.
