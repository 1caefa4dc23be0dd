# B123: faulty members made the choice of leader thrash

**Found by** a model that tested consensus and had not written it, by reading. Another model confirmed it with the test below, not on real processes.

**Symptom.** The member with the shortest links voted late whenever it led. It was replaced, and was the best candidate again: 156 terms in 1,000 epochs.

**Cause.** The dwell time remembered only voluntary moves, so a return to a leader that had failed was no reversal.

**Fix.** Under rules version 4 it is one. That left 501 terms with two colluders, because the best successor of a failed leader takes over at once.
So moves to a better site also obey the rate of [B51](b51-protocol-thrashing.md). One, two and ten colluders now cause 27, 49 and 72 terms of all leaders in 1,000 epochs.

**Cost.** After five moves in quick succession, a successor at a worse site leads for some tens of epochs. A failed leader is replaced as soon as before.

**Test.** `members_that_are_slow_only_while_they_lead_cannot_make_the_leader_thrash`.
