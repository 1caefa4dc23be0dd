# B28: Rows above an account map's header are lost

- **Found by** a model that tested the connectors and had not written them.
- **Symptom:** A map that was sorted with its header lost its IBANs, so the agents' accounts paid and were paid.
- **Cause:** A row counted as a title unless it had two accounts.
- **Fix:** Each reader says what a row of data is. For a map it is any account or IBAN. A payment is now also recognised with another delimiter, or with one account turned into a date.
- **Cost:** A map's title cannot have a cell that is an account.
- **Test:** `account_map::a_row_above_the_header_is_not_taken_for_a_title`.
