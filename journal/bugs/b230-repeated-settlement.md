# B230: the second delivery of a message that got ACSC paid it again

**Found by** a model that tested the clients and had not written them.

**Symptom.** A message repeated an earlier one's transaction late in its window, and got `ACSC`. Its delivery to another path, after the reference had expired, paid it.

**Cause.** A message's age protects only what settled after its `CreDtTm`. A rejection got a new record for a later message, and a settlement none.

**Fix.** Each final status needs a record that outlasts its message. For an older settlement the run sends a transfer from the account to itself, which is recorded as `reference_conflict` or, once the reference has expired, `same_account`. Such a record without its reference shows that some payment settled, but not which, so it stops a run whose results do not know the row. Before, a recorded conflict gave `RJCT` even to the payment that had settled.

Two options were not taken. Replicas serve no receipt of a rejected entry by position, so that cannot identify the content. Renewing the settlement's own reference would give `ACSC` instead of a stop, but changes the replicated rules and the meaning of the window.

**Test.** `no_delivery_contradicts_another_of_its_message`, and `a_conflict_is_not_paid_at_another_path_once_its_reference_is_free`.

**Cost.** One request and one record for each repeated transaction, also if its receipt is pruned. A conflict that is delivered to a new path after the other payment's window stops the run, where it got `RJCT`.
