# Seeds that fail at 6ad88cc

The first full sweep after the new thief, coded replication and the replica selector. Sweeps of a few thousand seeds had been clean.
Repeat one with `wulan lab simulate --replicas N --seeds S..S+1`. None is fixed yet.

| Failure | n = 4 | n = 7 |
|---|---|---|
| Submissions stay open for 60 s | 66859, 79249, 86614, 92539, 99909 | 17589 |
| One bank's latency stays high on a stable network | 23794 | 20650, 32796, 36156, 51374, 66669, 77841, 84728, 87844, 90594, 98504 |

An earlier failure has a known cause, which may explain the last row. With `--adversary`, seed 2177 at n = 4 has a standby that answers
slowly, but within its terminal's inflated baseline.
