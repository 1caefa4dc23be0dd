# B108: An invented currency blocked statements

**Found by.** A model that tested the clients and connectors and had not written them.

**Symptom.** The ledger had no currency, and one liar signed one. `statement --day` exited with 5.

**Cause.** After one signed currency, the client waited for f further ones and counted no denial.

**Fix.** f + 1 denials end the wait, after up to 3 s in which a currency that was just set can reach them.

**Cost.** A liar can add those 3 s.

**Test.** `one_replica_cannot_invent_a_currency`.
