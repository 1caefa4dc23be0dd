# Comparing the fixed protocols on 31 hosts

The manual says where each protocol wins. These short runs are its evidence. They precede `coded` replication.

## Protocols with a leader

These are p50 / p99 in ms of phases of 3 or 4 s on 31 virtual machines, with 1,450-byte packets and the protocols alternating within a run. `wulan lab run` with
`--policy fixed:<protocol>` measures one cell.

| Conditions | `zyzzyva` | `sbft` | `cheapbft` | `hotstuff2` |
|---|---|---|---|---|
| Four cores, 5 ms, 600/s, `full` | 45 / 65 | 51 / 75 | 49 / 79 | 68 / 157 |
| The same: one replica's packets a second; Mbit/s | 9,300; 31 | 5,500; 24 | 8,300; 30 | 4,700; 22 |
| Two cores, 5 ms, 3,000/s, `partial` | 116 / 207 | 130 / 189, 136 / 213 | 129 / 220 | 148 / 218 |
| The same at 12,000/s | 168 / 268, 170 / 289 | 205 / 307, 226 / 444 | 207 / 340 | 229 / 332 |
| The same: CPU µs for each request | 62 | 65 | 63 | 62 |
| Two cores, 20 ms, 100/s, `full`, 32 Mbit/s | 3,228 / 5,014 | 1,376 / 6,717 | 1,647 / 7,176 | 197 / 239 |

In the last row `cheapbft` and `zyzzyva` started with the backlog of `sbft`, and the history was not checked.

## Leaderless against Zyzzyva

31 four-core virtual machines with emulated delay and 1,450-byte packets, under `full` replication. The busiest host lost 20 to 30% of its CPU to other tenants.
The protocols alternated within two runs, and each figure is p50 / p99 in ms of one phase of 3 or 4 s. `wulan lab run scenarios/leaderless.toml --policy fixed:leaderless`,
and the same with `fixed:zyzzyva`, repeats most rows.

| Round trip; requests/s | `zyzzyva` | `leaderless` |
|---|---|---|
| 200 ms; 3,000 | 463 / 496 | 354 / 383\*, 360 / 489\*, 369 / 502 |
| A jump from 50 to 200 ms | 453 / 496 | 373 / 582 |
| 50 ms; 3,000 | 154 / 182, 154 / 182 | 148 / 252, 144 / 194, 135 / 186 |
| The same, as one member becomes 150 ms slow | 169 / 194 | 154 / 214 |
| The same, as one member starts to equivocate | Not measured | 137 / 259 |
| 5 ms; 600 | 45 / 65 | 49 / 75\* |

\* With an earlier rule for omissions.

The slow lane was inactive after 1.0 s, in the second epoch after the onset, and the equivocating one after 0.5 s, in the first. The slowest lane and the slowest vote each add about 15 ms
to a round on these hosts. So the protocol lowers p99 only where one delay is well above that: it never wins at 5 ms, and at 50 ms only the median is lower.

## The cost of a switch

On the four-core machines at 50 ms and 3,000/s, the four seconds with a switch
between `zyzzyva` and `leaderless` had a p99 of 174 to 182 ms, and those under `zyzzyva` alone 179 to 184 ms.
