# B903: the statement of a bank without accounts failed its replay

- **Found by** a model that tested the readers and had not written them.
- **Symptom.** The replicas signed a new bank's statement of a day without accounts, but `verify-statement --home` and `rebuild-statement` said that the account did not exist.
- **Cause.** The replay knew a bank only from the genesis or by an `OpenAccount`.
- **Fix.** An applied `AddBank` counts too.
- **Test.** `a_bank_without_accounts_has_a_statement_that_replays_and_a_new_key_that_is_confirmed`.
