# B269: the rounds of `leaderless` fill a narrow uplink

**Found by** a model that tested the network and had not written it.

**Symptom.** Four real processes had uplinks of 4 Mbit/s, a round trip of 10 ms and 240 transfers a second. These are single runs of 12 s:

| Policy | Settled | Not settled |
|---|---|---|
| `fixed:leaderless` | 704 | 1,728 |
| The same at a round trip of 200 ms | 1,034 | 1,014 |
| The same on 20 Mbit/s | 2,832 | 0 |
| `fixed:pbft` | 2,816 | 0 |
| `learned`, which left `leaderless` within 6 s | 2,768 | 0 |

**Cause.** Rounds follow a timer of 1.7 ms, whatever the links carry, and their messages precede batches. In the simulator, one member sent 7.5 Mbit/s of round headers, votes and header
signatures, against 1.0 under `pbft`. Only 494 of 1,890 requests settled, and the cluster had not recovered 60 s after the load. Under `learned`, 1,059 settled, and it recovered.
The failure at 200 ms, where rounds are 11 ms apart, was not traced.

**Fix.** A replica lengthens its [tick](../tick.md) while control traffic takes over 40% of its own uplink. Rounds follow the median member's tick, which f members cannot set.

**Tests.** `leaderless_settles_every_request_on_narrow_links` was the expected failure. `pbft_settles_every_request_on_narrow_links` is its control.
The runs on real processes were not repeated, so the failure at 200 ms remains untraced.
