# B198: A transaction's agent hid a foreign one in the group header

- **Found by** a model that read the code as a tester, and reproduced by the model that fixed it.
- **Symptom:** A pacs.008 settled although its group header named a foreign bank's LEI as `InstdAgt`. It needed an `InstdAgt` in the transaction too.
- **Cause:** The transaction's agent replaced the header's before the check.
- **Fix:** If both are present, they must be equal. That applies to `InstgAgt` and to pacs.004 too.
- **Cost:** A message that identifies one agent in two ways, one without a mapped BIC, is refused.
- **Test:** `test_a_transaction_does_not_replace_the_agent_of_the_header`.
