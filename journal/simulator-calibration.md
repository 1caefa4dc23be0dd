# Calibrating the simulated hosts

**Problem.** With `standard-frames.toml`, `swings.toml` had a p99 of 90 ms at a round trip of 5 ms, against 134 on hosts. The stage traces showed what was
missing: terminals had no delay, and on hosts every hop and verification takes four to five times as long at 150,000/s as at 60,000.

**Change.** One scheduling delay for each host applies to both ends of a message, to terminals and to verifiers. It grows as 1 / (1 - utilisation of the interface).
A first Weibull shape of 2/3 gave 171 ms at 5 ms, so it is 0.8. The real `RateController` runs on a fluid model of each egress. The controllers of single links do not.

p99 in ms, simulated / on hosts, with one run each at `--rate-scale 0.02 --terminals 800`:

| `swings.toml` at 6792ebb | 5 ms | 50 ms | Jump | 200 ms | Jump with loss | 200 ms with loss | Back to 5 ms |
|---|---|---|---|---|---|---|---|
| `learned` | 122 / 161 | 228 / 249 | 606 / 705 | 520 / 680 | 791 / 901 | 614 / 680 | 109 / 151 |

| `trading-day.toml` at f40dc25, not tuned on | `fixed:zyzzyva:auto` | `fixed:leaderless:auto` |
|---|---|---|
| `night` | 205 / 156 | 194 / 171 |
| `opening` | 103 / 146 | 104 / 201 |
| `morning` | 107 / 161 | 108 / 178 |
| `rerouted` | 684 / 709 | 520 / 1,073 |
| `lossy` | 426 / 447 | 385 / 684 |
| `slow_member` | 295 / 350 | 257 / 354 |
| `narrow_links` | 228 / 238 | 279 / 237 |
| `afternoon` | 221 / 297 | 203 / 291 |
| `market_close` | 404 / 1,012 | 573 / 2,966 |
| `evening` | 215 / 242 | 214 / 393 |

**The simulator is not yet within 25%, and it ranks `leaderless` too high.** Its hosts are all alike, while a few real ones lose a core for minutes, and a round
waits for the slowest lane. That is the likely cause, and the next thing to model. It also has no [page faults](memory-reserve.md).
