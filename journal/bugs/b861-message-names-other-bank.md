# B861: One bank's message arrived as another bank's

**Found by.** A model that tested the gateway as a bank's hub and had not written it.

**Symptom.** A camt.056, camt.029 or pacs.004 that named another bank as its sender was passed on. A gateway that only streamed judged payments by the directory of its start.

**Cause.** `has_other_payer` knew only `InstgAgt` and `DbtrAgt`. Only messages and `/health` refreshed the directory.

**Fix.** Each kind's sending and receiving agents come from one table, and no text inside them may be another bank's BIC. A page's events are written under settings with the bound of [B823](b823-payment-follows-old-directory.md).

**Cost.** An event after a quiet time waits for a read of the settings. Events pause once the cluster has not answered that for 15 s. A replay still uses the present directory.

**Test.** `test_a_mutated_message_has_the_values_of_the_ledger_or_is_substituted` and `test_a_quiet_gateway_follows_the_directory_in_events_and_payments`.
