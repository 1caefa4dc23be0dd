# B1035: A settled payment was not found after its payee's BIC had moved

- **Found by** a model that tested these fixes and had not written them.
- **Symptom:** A pacs.028 or a camt.056 with the right UETR, position and `CdtrAgt` got `PDNG` with `NOOR`.
- **Cause:** The agents were resolved with today's directory, and compared with the banks of the old entry.
- **First fix:** A position with a matching id overrode the directory. That caused [B1070](b1070-enquiry-gets-status-of-credit.md).
- **Fix:** If the banks differ, an enquiry, a recall or its answer matches a payment or a return whose own message has the same agents. Another bank's message never makes a credit pass for a debit. Returns move money, and stay strict. [B4109](b4108-pending-for-ever.md) covers acceptances.
- **Cost:** One more read if a bank differs.
- **A credit by its UETR:** A gateway process remembers the moves that it has seen. If no credit is found, it searches the banks that have lost the BIC, and takes a credit only if its payer had the BIC at that time.
  A `TxId` is not searched for, since the BIC's new bank may use it too. Neither is the original of a recall's answer, which two gateways would then send to two banks.
- **What cannot be fixed:** At a gateway that was started after the move, an enquiry without a position, whose payer's BIC has moved, stays `PDNG`, unless it has the UETR of the bank's own debit. Only the directory of that time could name the bank to search, and the ledger keeps only the present one. A search of all banks for a message with that BIC is no evidence: any bank can pay one cent under another's UETR and BIC, and the enquiry would get its `ACSC`. For the same reason, a payment without a readable message needs an enquiry without agents.
- **Test:** `test_a_payment_is_found_after_its_payees_agent_has_moved`, `test_a_credit_is_found_after_its_payers_agent_has_moved` and `test_a_payer_cannot_make_its_credit_pass_for_a_payment_of_the_payee`. `test_a_credit_is_found_by_name_after_its_payers_agent_has_moved` was an expected failure before the search. `test_a_new_gateway_finds_a_credit_whose_payers_agent_has_moved` is expected to fail.
- **Later:** From rules version 7 on, [the ledger keeps the moves](b6600-merger-pays-twice.md), so a gateway need not have seen one. The tests with a new gateway pass.
