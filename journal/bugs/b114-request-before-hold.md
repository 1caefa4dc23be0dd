# B114: after a long outage, requests execute before the hold

**Found by** a model that tested the core and had not written it.

**Symptom.** After all replicas were down for 65 s, transfers that should have expired settled at once, dated 66 s earlier.

**Cause and fix** are those of [K11](k11-backdated-receipts.md): the median lane was still old in the first cuts, so no jump was pending.
Replicas now seal no request until the other lanes' batches have had time to execute.

**Test.** `no_request_executes_before_the_hold_that_follows_a_long_outage`, which fails without that wait.
