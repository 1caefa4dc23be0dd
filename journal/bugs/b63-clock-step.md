# B63: A client stayed unusable after its clock was corrected

**Found by.** A model that tested the clients and had not written them.

**Symptom.** After one call with the clock an hour ahead, every call was `too_early` for an hour.

**Cause.** Creation times could only increase.

**Fix.** They follow a clock that is set back by more than 1 s. Times can then recur, so a nonce without a random part gets the number of
such steps.

**Cost.** 8 bytes in each later request of a client that used no nonce.

**Test.** `ids_follow_a_corrected_clock_and_stay_distinct`.
