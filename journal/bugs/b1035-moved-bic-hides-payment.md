# B1035: A settled payment was not found after its payee's BIC had moved

- **Found by** a model that tested these fixes and had not written them.
- **Symptom:** A pacs.028 or a camt.056 with the right UETR, position and `CdtrAgt` got `PDNG` with `NOOR`.
- **Cause:** The agents were resolved with today's directory, and compared with the banks of the old entry.
- **Fix:** In an enquiry or a recall, a position with a matching id overrides the directory. Without one, the payer's gateway compares `CdtrAgt` with that of the payment's message. Returns and answers move money, and stay strict.
- **Cost:** One more read if the payee's bank differs. Without the position, a credit whose payer's BIC has moved, and a debit whose message is unavailable, stay `PDNG`.
- **Partly undone** by the fix of B1070: a position no longer overrides the agents. `test_a_credit_is_found_after_its_payers_agent_has_moved` is expected to fail.
- **Test:** `test_a_payment_is_found_after_its_payees_agent_has_moved`.
