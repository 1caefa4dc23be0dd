# B1555: one bank's terminal filled the verifier

**Found by** a model that tested the core on real processes and had not written it.

**Symptom.** A terminal repeated an expired proposal with 24 approvals, 29,000 times a second, at another bank's replica. 45% of that bank's transfers and 37% of its freezes got `busy`.

**Cause.** All established connections shared one queue for verification, and every quota applies only after it.

**Fix.** A connection belongs to the bank of its first request or query that is no repeat. The banks' queues get equally many signatures, and each holds at most as many bytes as remain free.
The signer that a message names would not do, since anyone can replay another bank's messages.

**Cost.** Each pool holds up to 16 MiB instead of 8. The core reports each connection's bank once. No speed was measured.

**Limits.** A flood still delays the other terminals of its own bank. A faulty member can get a connection into another bank's share, by delivering that bank's new request first.

**Test.** `flood_of_one_bank_neither_fills_the_verifier_nor_delays_another_bank`.
