# B104: A denied currency made a file pay a hundredfold

**Found by.** A model that tested the clients and connectors and had not written them.

**Symptom.** The currency was JPY, and one liar answered that there is none. `5,000.00` was paid as JPY 500,000.

**Cause.** One replica's "none" skipped the check of the amounts' decimal places.

**Fix.** "None" needs f + 1 replicas. [Unverified answers](../unverified-answers.md) has the shared mechanism.

**Cost.** While a ledger has no currency, each read of it asks f + 1 replicas. That includes the label of each `transfer`.

**Test.** `one_replica_cannot_deny_the_currency_or_extend_a_table`.
