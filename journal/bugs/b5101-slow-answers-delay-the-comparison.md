# B5101: Slow answers with rare resolutions kept a terminal at a faulty replica

**Found by** a model that tested the fix of B4702, and had not written it.

**Symptom.** The payee's replica answered after 1.8 s, with one receipt in every f-th answer, and the next f − 1 members were down. `answer_reservations` took 45 s with 16 members, and 89 s with 22.

**Cause.** A watch compared one further replica only after a round with progress, so once for each receipt. That receipt also restarted the rotation of idle rounds, just before it reached a correct replica.

**Fix.** Comparisons start by time alone: before each round, one for each full second since the last, and at most two. So each faulty replica in the order costs less than 2 s.

**Cost.** A watch without progress also sends up to one more query a second.

**Test.** `slow_answers_with_rare_resolutions_do_not_delay_the_comparison` fails without the fix. The finder's script takes 9.1 s with 16 members, as its control does. It was not run with 22 or 31.
