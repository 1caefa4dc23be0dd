# B888: a bank's overload refused its administration

**Found by** a model that tested the core on real processes and had not written the code.

**Symptom.** While a terminal flooded transfers from another bank's account, one in eight of its bank's admin commands got `busy`.

**Cause.** The early refusal finds the bank by the named account, so this flood passed it. The signer's queue then stayed at its limit, and dropped its oldest requests, whoever had signed them.

**Fix.** The administrative requests of a bank's admin key have their own entry queue, and do not use the bank's rate at other replicas. No kind of flood by its terminals reaches either.

**Cost.** A bank that floods with both kinds of key gets two turns in each round.

**Open.** The same tester saw other banks delayed by up to 23 s in one of three overloads, probably by the SDK's reaction to a few refusals. That is not traced.

**Tests.** `administration_overtakes_the_backlog_of_its_banks_terminals`, `terminals_cannot_use_up_the_rate_of_their_banks_administration`.
