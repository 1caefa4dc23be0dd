# The figures of release 0.1.0

Each is from one run unless several are listed. [baseline.md](baseline.md#commits-of-the-published-runs) has the commit of each run.

## Machines and command

Each of the 31 replicas has its own virtual machine with 6 or 8 AMD EPYC cores (family 26, AVX-512 IFMA) and a virtual disk.
Further machines run the terminals. Delay and loss are emulated for each packet, except where stated.

The machines limit these figures in two ways. Each passes its packets through a single-threaded tunnel, which saturates near
145,000 packets a second in both directions together. And a few of them lose 10 to 50% of their CPU time to other tenants at any
moment, more so among the 8-core ones.

```sh
ip link set "$INTERFACE" txqueuelen 20000
wulan lab run scenarios/latency.toml --hosts "$HOSTS" --host-index "$INDEX" --start-at "$START" \
    --output-directory out --data-directory /var/tmp/data --retention-bytes 3000000000 --set network.packet_bytes=8900
wulan lab report hosts --output-directory runs/latency    # after copying every `out` below `hosts/`
```

[The lab](../docs/lab.md) explains the options. `wulan lab report` also checks the history, and writes a page of plots.

## Latency at 60,000 transfers a second

`latency.toml` on the 6-core machines. Times are in ms. Every request was saved.

| Round trip | Target p99 | 8,900-byte packets: p50 | p99 | Worst bank's p99 | 1,450-byte packets: p50 | p99 | Worst bank's p99 |
|---|---|---|---|---|---|---|---|
| 5 | 117.5 | 90 | 158 | 193 | 136 | 737 | 1,114 |
| 50 | 275 | 200 | 274 | 285 | 249 | 1,376 | 1,950 |
| 200 | 800 | 561 | 733 | 762 | 651 | 2,589 | 3,080 |
| 200, 2% loss | 1,200 | 586 | 979 | 1,794 | 713 | 3,064 | 4,588 |
| 200, 5% loss | 2,000 | 590 | 811 | 868 | 770 | 2,998 | 3,473 |

These runs used `transport = "udp"`. **With 1,450 bytes, close to the default, every target is missed.** The busiest banks' tunnels are then at their limit, and a machine that
stalls needs seconds to drain its queue. No run on a real network interface exists. With 8,900 bytes the 5 ms target is missed by
40 ms, and p99 reaches 2.5 to 3 s for a moment when loss begins.

With `--no-emulation` and 8,900 bytes, the tunnels applied the delay and loss themselves, and p99 in the same five rows was 299, 332, 1,270, 2,179 and
2,040 ms: all above their targets. One request was refused. That run's check reported violations of real-time order and nothing else.
Its load machines' clocks differed by 127 ms, where the checker allows 50.

A replica uses 1.7 cores, or 27 to 30 µs for each request, and under 1 GB of memory. Signatures take 0.7 cores, the links 0.4,
the core thread 0.4, the log 0.2 and the terminals' connections 0.1.

## Bursts and capacity

Each scenario ran twice. With the 6-core machines, the six load machines could not keep up at 150,000/s and above, and sent
0.8 to 14 s late, which counts as latency. The 8-core machines had ten load machines.

| `market-close.toml`: 50 ms, 16,000-byte packets | Target | 8 cores | 6 cores |
|---|---|---|---|
| 150,000/s for 40 s | All saved, p99 1 s | All saved, p99 1.8 s | 0.3% refused, p99 8.1 s |
| The leader is killed at that rate | Gap of 2 s | Gap of 36 ms, all saved, p99 2.1 s | Gap of 1 ms, all saved, p99 7.4 s |
| 150,000/s with ten replicas down | All saved, p99 2 s | 17% refused | 1.2% refused |

A gap is the longest time without a receipt at any terminal. A backlog of receipts can hide the view change in it.

| `saturation.toml`: 20 ms, 32,000-byte packets; offered/s | 100,000 | 150,000 | 200,000 | 250,000 | 300,000 | 400,000 |
|---|---|---|---|---|---|---|
| 8 cores: saved/s | 98,454 | 148,198 | 183,400 | 144,842 | 157,480 | 136,954 |
| 8 cores: p99, ms | 1,020 | 1,835 | 3,473 | infinite | infinite | infinite |
| 6 cores: saved/s | 99,106 | 141,466 | 172,763 | 138,686 | 175,924 | 131,470 |
| 6 cores: p99, ms | 631 | 3,211 | 8,585 | infinite | infinite | infinite |

So the capacity with p99 under 1 s is about 100,000/s, against a target of 180,000. At twice its peak the cluster saves 75% of that
peak, against a target of 90%. On the 8-core machines it refused the rest, and p99 was normal about 8 s after the overload. On the
6-core ones the load machines' backlog outlasted the run. Replicas used at most 3.5 cores and 3.3 GB, so their CPU is not the limit. The
tunnels are the likely one: they carry [100 to 177 MB/s](transport.md#why-150-mbs-stalls-at-200-ms-with-2-loss).

## Faults

All at 60,000/s with 8,900-byte packets.

| Scenario | Result |
|---|---|
| `recovery.toml`: ten replicas are crashed, paused, wiped or rolled back for a minute; after their return ten others fail | All saved. They voted 5.5 to 12.8 s after returning. p99 was 313 ms before, 500 ms while they caught up, and 741 ms at the end. |
| `power-loss.toml`, `--policy rotate`: all 31 machines lose power three times, once during a switch, and drop unsynced writes | Every saved request kept its position. Receipts stopped for 8.5, 6.4 and 7.2 s, the outage included. |
| `full-restart.toml`: all replicas are killed | All saved. Receipts stopped for 5.2 s. |
| `no-quorum.toml`: 11 replicas are isolated for two minutes | No wrong answer. Receipts resumed 1.7 s after the isolation, and memory peaked at 957 MB. |
| `liars.toml`: ten liars | All saved, in under 840 MB. p99 was 416 to 774 ms under the four poisoning strategies, against 807 ms with honest reports: the machines' noise hides any effect. They caused no switch. With slow leaders, equivocation, withholding and flooding it was 266, 440, 268 and 344 ms. |
| `switching.toml`, `--policy rotate`, 80 ms | All saved, through 57 switches. p99 was 918 ms, and 2,441 ms with faults. |
| `soak.toml`, 20 minutes at 30 ms | All 72 million saved. In each 4 minutes p99 was 261 to 303 ms, memory 817 to 822 MB and the disk about 3.4 GB. The history of 30 of the 31 replicas was checked. |

The cost of an epoch boundary is below those machines' noise, so it is from the simulator: 80 ms, 3,000/s and
`--epoch-duration-ms`. p99 is the same with epochs of 0.5 s and of 8 s (195 ms under `zyzzyva`, 236 under `pbft`). Under `rotate` it is
379 ms, against 387 for the slowest protocol alone.

## Cluster size

`steady.toml` (20 ms) with `--replicas`, on the 8-core machines with 8,900-byte packets.

| Replicas | Replicas on a machine | Offered/s | p50, ms | p99, ms |
|---|---|---|---|---|
| 4 | 1 | 12,000 | 74 | 95 |
| 31 | 1 | 12,000 | 94 | 129 |
| 64 | 2 or 3 | 12,000 | 170 | 305 |
| 100 | 3 or 4 | 6,000 | 257 | 930 |

Every replica sends its acks and votes to every other, so a replica's messages grow with n, and the cluster's with n². The block
and batch intervals start at 0.3 ms for each member to bound that rate, which adds latency. The two larger rows also share
each machine's tunnel.

## All replicas on one machine

`steady.toml` with 31 replicas and the load on 32 cores, 1,450-byte packets and tmpfs. The target is 60,000/s with p99 under 1 s.

```sh
wulan lab run scenarios/steady.toml --output-directory out --data-directory /dev/shm/x --retention-bytes 500000000 --rate-scale 0.9
```

| Machine | System | Offered/s | Saved/s in three runs | p99, ms |
|---|---|---|---|---|
| Dedicated, without AVX-512 | Wulan | 30,000 | 30,034, 30,026, 30,046 | 289, 291, 285 |
| | Wulan | 54,000 | 53,213, 53,155, 53,459 | 836, 897, 668 |
| | Wulan | 60,000 | 29,304, 34,111, 45,593 | infinite |
| Shared, with AVX-512 IFMA, alternating | Wulan | 60,000 | 59,060, 60,732, 40,036 | infinite, 750, infinite |
| | Autobahn | 60,000 | 58,717, 59,054, 60,204 | 1,066, 1,171, 1,081 |

The CPU is the limit here, and Wulan misses the target: it holds 54,000/s, and 60,000/s in one run of three. Beyond its capacity
its throughput falls. On the shared machine one run at 30,000/s also failed to keep up (23,360/s).

Autobahn is its authors' implementation with 31 nodes, optimistic tips, the fast path and 100 ms batches. It does less: no client
signatures, execution, receipts or emulated delay, and its latency ends at the commit on the submitting node. Even so, these
runs do not show Wulan ahead of it.
