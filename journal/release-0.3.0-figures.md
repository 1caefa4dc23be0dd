# The figures of release 0.3.0

The method is that of [Performance](../docs/performance.md), with sixteen load hosts, and without references or encrypted remittances. The tables of three runs are from d6706e2, and capacity from 6792ebb.
A bold median misses its target. The commands have today's syntax; the runs limited their disks by size.

## Link swings at 60,000 transfers a second

`swings.toml` with default settings and 1,450-byte packets: three runs at d6706e2, on one set of machines. Every request was saved.
During the third, other tenants took 1.5 cores from the largest bank's machine.

| Round trip, ms | p99 of each run, ms | Median | Target | Worst bank's p99 |
|---|---|---|---|---|
| 5 | 155, 185, 272 | **185** | 145 | 195, 214, 330 |
| 50 | 277, 281, 350 | **281** | 270 | 291, 324, 387 |
| 200 | 643, 651, 975 | 651 | 700 | 660, 709, 1,122 |
| 200, with 2% loss | 713, 746, 774 | 746 | 900 | 737, 860, 815 |
| A jump from 5 to 200 | 651, 692, 1,188 | 692 | 1,100 | 696, 729, 1,327 |
| That jump, with 2% loss | 901, 950, 938 | 938 | 1,100 | 946, 1,114, 1,016 |

## An outage at market close

`close-outage.toml` with a round trip of 50 ms, alternating with the runs above. **The target is that nothing is refused, and no run meets it.**

| 150,000 transfers a second | Refused | p99 of each run, ms | Median | Target | Worst bank's p99 |
|---|---|---|---|---|---|
| For 16 s, after a step from 60,000 | 0, 0, 0 | 868, 930, 1,524 | 930 | 1,000 | 1,090, 1,286, 2,114 |
| Ten replicas are killed | 0, 0, 0.37% | 1,942, 2,228, 4,325 | 2,228 | 3,000 | 2,056, 2,540, ∞ |
| They return | **0.13%, 0.12%, 0.23%** | 3,588, 4,047, 3,916 | **3,916** | 3,000 | 5,308, 5,669, 7,373 |

The last of the ten votes again after 18.2, **19.1** and 22.1 s, against a target of 15. Another 25 to 131 requests are refused after the burst.
[The journal](market-close.md#lane-credit-fewer-packets-and-a-memory-reserve) has the causes.

## Capacity, overload and a slow host

One run each at 6792ebb, on the same machines. `capacity.toml` has steps of 8 s, so the highest rates are not shown to be sustainable.

| p99 in ms at | 150,000/s | 180,000 | 210,000 | 240,000 | 270,000 | Target: under 1 s at |
|---|---|---|---|---|---|---|
| 1,450-byte packets | 889 | 1,163 | 1,442; one refusal | 6% refused | 17% refused | 150,000 |
| 8,900-byte packets | 291 | 414 | 504 | **1,294** | 1,516 | 240,000 |

`overload.toml --rate-scale 1.5`, with 1,450-byte packets, whose peak is 223,000 saved a second. The target is 90% of that.

| Offered | Saved/s in the first 3 s | In the next 7 s | p99 at 75,000/s, 5 s after its end; 303 ms before |
|---|---|---|---|
| 300,000/s | **139,280** | 220,698 | 379 ms |
| 750,000/s | **135,709** | 213,672 | 247 ms |

In `slow-host.toml`, p99 is 277 ms without a slow host. With a mid-sized bank's host at half its CPU, that bank has 340 ms instead of 242,
and the others 303. With the largest bank's, it has 573 ms instead of 291, and the others 266.

## Beside Autobahn

One run each at 6792ebb, with the steps of `capacity.toml` and the conditions of `peer.toml`: equal banks, `--no-emulation` and 32,000-byte packets.
Autobahn ran on the same machines within ten minutes, for 16 s at each rate.

| Offered/s | 90,000 | 120,000 | 135,000 | 180,000 | 210,000 | 240,000 | 270,000 |
|---|---|---|---|---|---|---|---|
| Wulan: p99, ms | | | | 268 | 651 | 762; saves 233,277/s | 1,819; saves 258,644/s |
| Autobahn: p99, ms | 205 | 745; commits 116,490/s | ∞; commits 86,918/s | | | | |

Autobahn is its authors' implementation with 31 nodes and 20 ms batches. It does less: no client signatures, execution or
receipts, and its latency ends at the commit on the submitting node.

## One machine

31 replicas and the load on 32 virtual cores without AVX-512, on tmpfs, without references:

| Figure | Target | Measured |
|---|---|---|
| Highest rate with p99 under 1 s | 70,000/s | **42,000/s** |
| p50 at 600/s and 5 ms | 30 ms | 28 ms; **49 ms** if all logs share one virtual disk |
| An idle replica: cores; disk in a year | 0.2; 200 GB | 0.06; 63 GB |
| Disk for each transfer and replica | 650 bytes | 570 bytes |

The runs with power loss, recovery, a long soak and other cluster sizes exist only for
[release 0.1.0](release-0.1.0-figures.md#faults).

## 100 million references

Four replicas of release 0.3.0 on 8-core machines of the kind above, and three load machines, with 1 KB transfers at 60,000 a second, 1,450-byte packets and an
emulated round trip of 20 ms. Each replica's page cache is dropped every second; the virtual disks' host may still cache them.
Every request was saved, and every check passed.

```sh
wulan lab run scenarios/references.toml --hosts "$HOSTS" --host-index "$INDEX" --start-at "$START" --drain-s 3 \
    --output-directory out --data-directory /var/tmp/data --policy fixed:pbft:coded --retention-s 30 \
    --set parameters.synthetic_reference_count=100000000
```

| | No references | 100 million stored, and one on every transfer | Target |
|---|---|---|---|
| p50, ms | 95, 112, 96 | 127, 118, 130 | |
| p99, ms | 155, 159, 135 | **225, 204, 240** | Within 15% |
| A replica's peak memory, MB | 893, 927, 923 | 1,627, 1,644, 1,651 | 2,000 |

| With references, one run | Votes again after, s | p99, ms | Peak memory of any replica, MB |
|---|---|---|---|
| SIGKILL and restart | 24 | 247 | 1,830 |
| An empty disk | 116 | 334 | **2,078**, at a serving peer. The fetching replica reaches about 1,610. |

The runs alternate on one set of machines, whose slower core threads are about 70% busy even without references. Only the last run
has the two fault phases. With references, 1% of transfers repeat a payment that is only on disk. The runs without set
`reference_fraction = 0`, omit `--set`, and shorten `fill` to 3 s. The [journal](reference-store.md#where-the-time-goes) has the stages and the other runs.
