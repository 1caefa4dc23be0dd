# B4000: a correct replica stays a few blocks behind (open)

- **Found by** the simulator: `wulan lab simulate --seeds 9200016..9200017 --replicas 31 --all-byzantine`. It did not run on real processes.
- **Symptom.** Ten members run as twins under `fixed:cheapbft:coded`, with a round trip of 200 ms and 2% loss. For 60 s, one correct replica did not stay ready. At the end it was `catching_up`, 2 to 7 blocks behind the others.
  The ledger advanced, and no other check failed.
- **Cause.** Not traced. It resembles [B605](b605-stall-with-ten-colluders.md), and is no regression since 50d3bd65, which fails too.

  | Change of the plan | Result |
  |---|---|
  | No loss | Passes |
  | The default `retention_us` instead of 0 | Fails, with another replica |
  | The default `cluster_window_bytes` instead of 0 | Fails |

- **Fix.** None was tried.
- **Test.** None in CI: the run takes over three minutes in a release build.
