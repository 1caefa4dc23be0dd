# B270: a censor keeps the long view timeout of a slower network

- **Found by** a sweep of the simulator: seed 1404011484 with `--replicas 4`, at c429aa03.
- **Symptom.** The round trip fell from 200 to 10 ms. The leader then omitted every lane, and no request settled within the bound of 3.6 s.
- **Cause.** Censorship also withholds the reports, so `view_timeout_us` stayed at 1.25 s. The leader ended two epochs by `block_count`,
  each before its censorship timer expired. The voters refused its first cut of the third, but then waited a whole progress timeout,
  although that cut could never commit.
- **Fix.** If the next cut to execute is refused as censorship, the progress timeout applies without `view_timeout_us`. All earlier
  blocks must have executed, since a correct leader omits a tip that only a lagging voter still has pending. Forced cuts are exempt.
- **Test.** `censor_whose_cut_is_refused_gets_no_further_view_timeout` failed with a p99 of 4.5 s.
- **Cost.** None measured. A correct leader whose cut lacks an overdue tip loses its view sooner.

## The second fix

Simulated p99 after the round trip falls to 10 ms, with four members and a bound of 3.6 s:

| Earlier round trip | Before | After |
|---|---|---|
| 200 ms | 3.9 s | 2.9 s |
| 250 ms | 4.5 s | 3.2 s; 3.9 s if the censorship begins before the fall |
| 400 ms | 6.3 s | 4.2 s |
| 600 ms | 11.3 s | 7.9 s |

`view_timeout_us` now counts only up to four commits as the members measure them now, and at least 600 ms. Each member claims its
own measurement in its `Progress` messages, which no leader can censor, and the (f + 1)-th highest applies.
`view_timeout_of_a_slower_network_does_not_protect_a_censor` has the last row, and failed before.

A cap from the own measurement alone also met the bound. But f + 1 members with fast disks could then replace every correct leader of a slow majority.
