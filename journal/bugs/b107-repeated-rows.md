# B107: A liar repeated booked credits and listed other accounts' rows

**Found by.** A model that tested the clients and connectors and had not written them.

**Symptom.** `feed --start NEXT` returned earlier credits as proven, and the statement of 1-9 had those of 1-7.

**Cause.** No interface checked a page's scope or positions.

**Fix.** That of [B20](b20-false-credits.md).

**Cost.** None beyond it.

**Test.** `a_page_with_a_wrong_outcome_scope_or_order_causes_a_failover`.
