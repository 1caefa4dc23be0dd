# Release 0.5.0 on separate hosts

## Questions

One machine of 32 cores saturates near 30,000 transfers a second with 31 replicas, and has no interface to fill. So it cannot answer these:

1. Do the tick and the shorter records hold `production-close.toml`, where 0.4.0 filled its interfaces? What gives out first now, and in which stage?
2. What is the highest rate with p99 under 1 s, and p99 at 60,000 a second with a round trip of 5 ms?
3. Does `learned` stay near the best fixed protocol when links are unequal and change?

Bytes and packets for each host depend on all 31 members, and the terminals need about a sixth of a core for 1,000 requests a second, and their own interfaces. So the cluster has 31 + 12 hosts of 6 cores.

## First comparison: 68e8b59b was slower than 0.4.0

One run each on the same hosts, with 1,450-byte packets, references, and an emulated round trip. Other tenants took a median of half a core from each host, and up to 3.5 cores from a few.
The new build was compiled incrementally, which optimises less. All checks passed.

| | 0.4.0 | 68e8b59b | With `tick_us = 0` |
|---|---|---|---|
| 60,000/s at 5 ms: p50; p99, in ms | 111; 264 | 197; 414 | 148; 358 |
| The same at 50 ms | 257; 655 | 320; 522 | |
| Saved of 150,000 to 260,000/s | 143,000 to 154,000 | 138,000 to 147,000 | 127,000 of 150,000 |
| Bytes of own batches for each transfer, at saturation | 335 | 354 | |

One machine had hidden two faults:

- **The tick was 12 ms while two of six cores were idle.** Its controller took stolen time and the tunnel's threads for its own load. It saved 0.2 cores and cost about 50 ms.
- **The shorter records were not shorter on the wire**: 354 bytes against a design of 257.

The hosts' interfaces carried at most 100 MB/s, and a median of 73 against 64. The cluster cost 39 core-hours.

## Second comparison: 31e0de90

Both faults were fixed, early receipts were on, and the build had thin LTO. These hosts had no AVX-512, so only their own runs compare. [Performance](../docs/performance.md#separate-machines) has the figures.

- Own batches took 271 bytes a transfer at saturation. That gained about 5%, because CPU time now gives out before the interface: a host had under one idle core, and the replica used 3.4 of six, of which 1.1 verified.
- From 125,000/s on, `proposal` takes 480 ms in both releases. It is the lanes' standing queue at the 21st fastest host, not a limit of the pipeline.
- At 60,000/s and 50 ms, early receipts cut `certificate` from 29 to 1 ms, but `to_voter` and `vote` rose from 54 to 101 ms, probably through the shared verification.
- With ten killed at 105,000/s, the slowest of the other 21 sets the rate, and some hosts lost 2.7 cores to other tenants. There were three view changes. Refusals lasted until 20 s after the return.
- A replica's peak disk use was 9.6 GB in the peak of 90 s, 12.0 GB while the ten returned, and 8.6 GB afterwards, with a retention of 20 s. That does not show flat use.

Question 3 is open. This cluster cost 62 core-hours.

## Questions for the release

One machine still cannot offer these rates to 31 replicas. The same 31 + 12 hosts answer:

1. The choice of verifiers no longer oscillates, and a bare quorum sheds load. Do the latency at 60,000/s, the saturation and `production-close.toml` improve?
2. Question 3 above, with `day-hosts.toml` under `learned` and three fixed protocols.
3. What do all feeds cost the payers at n = 31, and does a power loss of all hosts at the peak lose anything?
4. How does the capacity compare with Autobahn's, with equal banks and large packets? That needs a second cluster, since the packet size is fixed at its start.

## Third comparison: 6a9eab24

[Performance](../docs/performance.md#separate-machines) has the figures. These hosts had AVX-512. The two clusters cost 158 core-hours.

1. Saturation rose by 8%, but the tail at 60,000/s is longer than that of 0.4.0 ([B602](bugs/b602-slower-tail-on-hosts.md)). The peak of `production-close.toml` holds for 90 s, and ten crashes caused no view change.
   Slow members' logs grow meanwhile ([B600](bugs/b600-history-writer-falls-behind.md)). Shedding load in a bare quorum was not isolated.
2. It does not. The table has the worst correct bank's p99 in ms, from one run each. `learned` mostly ran `zyzzyva` in five phases, so part of its loss is the hosts' noise.
   At 200 ms it chose `leaderless`, which was the slowest there, probably since a round waits for the host that other tenants delay most.

   | Phase | `learned` | `zyzzyva` | `pbft` | `leaderless` |
   |---|---|---|---|---|
   | `metropolitan` | 408 | 285 | 365 | 461 |
   | `regions` | 541 | 367 | 326 | 520 |
   | `lossy_detour` | 561 | 786 | 578 | 766 |
   | `rtt_200` | 852 | 631 | 664 | 1,434 |
   | `backbone` | 500 | 332 | 442 | 852 |
   | `restored` | 250 | 223 | 289 | 410 |

3. Feeds cost the payers nothing measurable, but lag ([B601](bugs/b601-feeds-fall-behind.md)). After the power loss, each log was replayed within 3.7 s, and all 6.6 million receipts passed the check.
   Of the 6.6 million requests from the peak on, 8% were refused and 2% got no answer. Both runs were shorter than `production-close.toml`, with a peak of 120,000/s.
4. 1.8 times, on noisier hosts. Autobahn ran at 90,000, 120,000 and 150,000/s, and had p99 under 1 s at none, so its best rate may be lower and faster.

## The tail at 60,000/s

One machine has no idle cores, so it cannot show this: does sharing the verification only while the median member ticks remove B602, and keep the capacity?
It keeps the capacity, and [removes a part](bugs/b602-slower-tail-on-hosts.md).
