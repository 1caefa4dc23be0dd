# B1015: `admin confirm` never confirmed a bank without a replica

- **Found by** a model that tested the operator's tools and had not written them.
- **Symptom.** The bank's new admin key worked, but the command always exited with 5.
- **Cause.** `Client::confirm_replacement` waited for a certified key change, which only members have.
- **Fix.** For any other bank it waits until f + 1 replicas list the new key among the participants.
- **Limit.** Replicas do not answer the replaced key, and list only the current one. The warning names the keys that can confirm.
- **Test.** `a_bank_without_accounts_has_a_statement_that_replays_and_a_new_key_that_is_confirmed`.
