# B4702: One resolution in each answer kept a terminal at a faulty replica

**Found by** a model that tested the clients with a lying replica, and had not written them.

**Symptom.** `answer_reservations` took 63 s for 50 payments that had settled at once, and the payee's next payment timed out meanwhile.

**Cause.** A watch asked a further replica only after a round without any receipt. This is B190's mistake, in another query.

**Fix.** A watch that makes progress also asks the next replica in turn, once a second. That query outlasts its round, which the faulty replica could otherwise end first. A replica that supplies a receipt becomes the source, as before. That was incomplete: see [B5101](b5101-slow-answers-delay-the-comparison.md).

**Cost.** Up to one more query a second for each watch that lasts over a second. Each further faulty replica in the order can delay the receipts by one round, of at most 2 s.

**Test.** `other_replicas_supply_resolutions_if_the_home_replica_sends_one_per_answer` fails without the fix.
