# Figures published before lane credit

31 six-core machines, with the method of [the manual](../docs/performance.md).

## Link swings at 60,000 transfers a second

`swings.toml` with default settings and 1,450-byte packets: three runs at 6ad88cc, on one set of machines. Every request was saved.

| Round trip, ms | p99 of each run, ms | Median | Target | Worst bank's p99 |
|---|---|---|---|---|
| 5 | 149, 131, 134 | 134 | 145 | 163, 144, 146 |
| 50 | 246, 257, 240 | 246 | 270 | 262, 274, 262 |
| 200 | 692, 610, 602 | 610 | 700 | 750, 627, 631 |
| 200, with 2% loss | 651, 627, 647 | 647 | 900 | 672, 643, 676 |
| A jump from 5 to 200 | 655, 696, 639 | 655 | 1,100 | 684, 721, 672 |
| That jump, with 2% loss | 856, 852, 840 | 852 | 1,100 | 922, 913, 868 |

## An outage at market close

`close-outage.toml` with a round trip of 50 ms, alternating with the runs above. **The target is that nothing is refused, and no run meets it.**

| 150,000 transfers a second | Refused | p99 of each run, ms | Median | Target | Worst bank's p99 |
|---|---|---|---|---|---|
| For 16 s, after a step from 60,000 | 5 requests, 0, 0 | 1,655, 1,745, 1,073 | **1,655** | 1,000 | 2,163, 1,901, 1,262 |
| Ten replicas are killed | 3.4%, 1.8%, 0.4% | ∞, ∞, 3,654 | **∞** | 3,000 | ∞, ∞, 4,489 |
| They return | 0, 0, 0.04% | 1,851, 1,548, 2,073 | 1,851 | 3,000 | 2,015, 1,671, 2,310 |

The last of the ten votes again after **26.4**, 27.7 and 25.5 s, against a target of 15. The misses lie in the first 5 to 8 s of a phase:
[the journal](market-close.md#coded-replication-on-ordinary-packets) has the details.

## Capacity and overload

One run, before `coded` replication. The workload of `saturation.toml` in shorter steps, at 69760d1, with 8,900-byte packets and 16 load machines.

| Offered | Result | Target |
|---|---|---|
| 200,000/s | p99 877 ms | 1 s |
| Twice the peak of about 210,000/s | Saves **127,243/s for 3 s**, then 213,648/s. 5 s after its end, p99 is 279 ms. | 90% of the peak; normal after 5 s |
| Five times | Saves **100,821/s for 3 s**, then 219,691/s. 5 s after its end, p99 is 397 ms. | The same |

## Beside Autobahn

One run each at a45576a, before `coded` replication, where terminals sent datagrams. The conditions of `peer.toml`, with steps of 8 to 10 s: equal banks, `--no-emulation` and 32,000-byte packets. Autobahn ran on the
same machines directly afterwards, for 16 s at each rate.

| Offered/s | 90,000 | 120,000 | 150,000 | 180,000 | 210,000 | 240,000 | 270,000 |
|---|---|---|---|---|---|---|---|
| Wulan: p99, ms | 119 | | 184 | 319 | 293 | 729 | 2,687; saves 239,837/s |
| Autobahn: p99, ms | 377 | 1,174; commits 114,731/s | | | | | |

Autobahn is its authors' implementation with 31 nodes and 20 ms batches. It does less: no client signatures, execution or
receipts, and its latency ends at the commit on the submitting node.

## Other missed targets

These are from earlier commits, named in the journal.

| Figure | Target | Measured |
|---|---|---|
| p50 at 600/s and 5 ms | 30 ms | 44 ms. A program that only sends the same messages and syncs takes 35 ms on these machines. |
| 31 replicas and the load on one 32-core machine without AVX-512, with p99 under 1 s | 70,000/s | 36,000/s in the best of three runs, and 42,000/s with datagrams |
