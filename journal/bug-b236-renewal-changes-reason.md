# B236: a renewal after the window changes the reason to invalid_amount (open)

**Found by** a model that tested the clients and had not written them.

**Symptom.** A later message repeats a rejected transaction at its path, after the window. Its delivery to another path gets `RJCT` with AM12 instead of the first reason.

**Cause.** The ledger has forgotten that reason, and records that of the request for an amount of zero.

**Fix.** None. The status is right. A request cannot name a reason, so a fix needs a new operation.

**Test.** `a_renewal_after_the_window_keeps_the_reason` is expected to fail.

**Cost.** None.
