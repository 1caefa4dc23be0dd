# B4600: the links' delay made a permitted clock look skewed

- **Found by** a model that tested the core on real processes and had not written it.
- **Symptom.** With a round trip of 200 ms, a member that was 1.94 s ahead of the median reported itself as `clock_skewed`, and lost one of its fault margin.
- **Cause.** A peer's reading is older than the own by the link's delay, so the own clock looked that much further ahead.
- **Fix.** The health and the status add half of the measured round trip to a peer's offset, up to 250 ms. Consensus uses the offsets as before.
- **Cost.** It caused [B5100](b5100-one-way-delay-skews-clock.md), whose fix replaces this estimate.
- **Test.** `link_delay_does_not_make_the_own_permitted_clock_skewed` fails without the fix.
