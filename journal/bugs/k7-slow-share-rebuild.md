# K7: coded shares were rebuilt too slowly

**Found.** The authors recorded it. We reproduced it on 0.3.0 with `wulan lab simulate scenarios/close-outage.toml --rate-scale
0.02 --hardware scenarios/hardware/standard-frames.toml`: 60 s after the load, a returning member still lacked shares.

**Cause.** A share from its owner cost the background rate the bytes of the whole batch.

**Fix.** It costs its own bytes. The same run then passed, and p99 during the return was 1,565 ms instead of 1,810 ms. That is one
run each, and the second build had other fixes too.

**Cost and limits.** Owners encode more batches each second for a rebuild, within their own quota for reads.

**Tests.** `share_from_its_owner_costs_the_background_rate_only_its_shards`. The scenario takes over 15 minutes, so CI does not
run it.
