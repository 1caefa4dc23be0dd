# Seeds that fail at 6ad88cc

The first full sweep after the new thief, coded replication and the replica selector. Sweeps of a few thousand seeds had been clean.
Repeat one with `wulan lab simulate --replicas N --seeds S..S+1`. None is fixed yet.

| Failure | n = 4 | n = 7 |
|---|---|---|
| A replica signed two values for one position | | 26469 |
| A replica still lacks a payload after 60 s | 12202, 22866, 23836, 27390, 36571, 49146, 49205, 55675, 59620, 65565, 70825, 73550, 90436, 95206, 95940 | 28776, 29351, 52336, 75790 |
| Submissions stay open for 60 s | 66859, 79249, 86614, 92539, 99909 | 17589 |
| One bank's latency stays high on a stable network | 23794 | 20650, 32796, 36156, 51374, 66669, 77841, 84728, 87844, 90594, 98504 |

In seed 26469 the thief signed the second batch with the stolen key, at 0.25 s. The check charges it to the replica 46 ms after its repair.
In seed 23836 the check finds the coded batch recoverable, but three replicas repeat their requests for shards to the end, and some peers answer with none.

An earlier failure has a known cause, which may explain the last row. With `--adversary`, seed 2177 at n = 4 has a standby that answers
slowly, but within its terminal's inflated baseline.
