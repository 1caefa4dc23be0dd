# B39: `feed --follow` exited after an outage of over 60 s

**Found by.** A model that tested the clients and had not written them.

**Symptom.** With `--timeout 120` and an outage of 65 s, it exited with `too_old`.

**Cause.** A query was signed once and retransmitted beyond its 60 s of validity, whose refusal has the same code as pruning.

**Fix.** The client signs a query again every 30 s.

**Cost.** None.

**Test.** `a_query_is_signed_again_before_it_expires`.
