# B158: an idle cluster without any fault back-dates a receipt

**Found by** a model that tested the core and had not written it.

**Symptom.** Two banks paid 7 s before the idle heartbeat, and a third 0.2 s after it. The third receipt was dated 6.5 s before its request.

**Cause.** Lanes that have just sealed skip the heartbeat, so the others' heartbeats only moved the median from one old timestamp to the next.
A replica took any rise of ledger time for proof that it was current, and carried no readings for 500 ms.

**Fix.** An idle replica credits a block only with the step of ledger time. Its clock can only lower the lag that remains, so a wrong clock is still reported.
A first version ignored the clock, and reported `clock_skewed` for good after ledger time had stood still for a corrected step.

**Cost.** None is known. **Test.** `request_just_after_the_heartbeats_of_some_lanes_gets_the_current_time` (5.67 s behind before the fix).
