# B5100: a one-way delay made a permitted clock look skewed

- **Found by** a model that tested the fix of B4600 on real processes and had not written it.
- **Symptom.** With 200 ms of delay only towards a member that was 1.94 s ahead, every peer reported `clock_skewed` and a lower fault margin. That was a regression.
- **Cause.** B4600's fix assumed that each direction has half of the round trip.
- **Fix.** A peer's reading may be late by anything from 0 to the round trip, up to 250 ms. The reported offset is the value closest to 0 that those bounds permit.
- **Cost.** An offset is understated by about a round trip, so a real skew is reported that much later.
- **Test.** `link_delay_does_not_make_the_own_permitted_clock_skewed` has a second case, which fails without the fix. The finder's script passes.
