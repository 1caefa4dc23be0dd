# What the fixes of 0.6.0 cost

**The replicas show no cost.** At 24,000 requests a second, 0.6.0 takes a median of 32.5 µs of CPU time for each request and replica, and 0.5.0 takes 32.6. Their ranges of latency and memory overlap,
but latency varies so much between runs that only a large change would show.

**Both gateways take more CPU time.** By the medians, the payer's takes 297 µs a message instead of 259 (15% more), and the payee's 52 instead of 39 (33% more).
The payee's event comes 9 ms later at p50, and 24 ms later at p99. None of these ranges overlap. The latency of the pacs.002 changes by less than 1 ms at p50.

No run of the current comparison failed. One gateway run of [the earlier comparison](#earlier-comparison-573bb125) did, and its cause is still not known.

## Current comparison: 7a9927fe

Release 0.5.0 (50cf523a, rules version 5) and 7a9927fe (0.6.0 before its release, rules version 6) ran alternately, three times each, as release builds, with no warm-up run. No run is left out.
Each run took 103 to 105 s, for three parts. Their workloads and commands are those of the earlier comparison: [the main job](#the-main-job), [feeds](#feeds) and [the gateway](#the-gateway).
All processes shared one otherwise idle virtual machine with 32 AMD EPYC cores without AVX-512 IFMA. Data was on tmpfs, and delays were emulated.
It was another instance than that of the earlier comparison, so the two do not show what changed between 573bb125 and 7a9927fe.

The machine's host had other tenants. *Steal time* is how long the cores waited for the host, out of about 3,300 core-seconds a run. Each commit had one run with more than 2 s of it.

| Steal time in runs 1, 2 and 3, s | 0.5.0 | 0.6.0 |
|---|---|---|
| The main job | 2; 1; **47** | 1; **37**; 0 |
| Feeds | 0; 1; 0 | 0; 1; 1 |
| The gateway | 0; 0; 0 | 0; 0; 0 |

### The main job at 7a9927fe

31 replicas served 40,000 terminals at a round trip of 20 ms. Every history check passed, and no request was refused or stayed unanswered.

| Runs 1, 2 and 3 | 0.5.0 | 0.6.0 |
|---|---|---|
| **24,000 offered a second, for 15 s** | | |
| p50, ms | 533; 208; 268 | 212; 257; 201 |
| p99, ms | 1,606; 377; 469 | 420; 438; 363 |
| Saved a second | 24,365; 24,110; 24,057 | 24,115; 24,063; 24,093 |
| CPU time, µs a request and replica | 35.1; 32.6; 32.3 | 32.6; 32.5; 32.4 |
| Peak memory of the largest replica, MB | 847; 771; 784 | 776; 793; 776 |
| **32,000 offered a second, for 10 s** | | |
| p50, ms | 1,049; 440; 713 | 420; 885; 426 |
| p99, ms | 2,048; 905; 1,188 | 737; 1,376; 786 |
| Saved a second | 27,068; 30,400; 29,104 | 31,278; 29,687; 31,268 |
| CPU time, µs a request and replica | 32.6; 27.5; 28.2 | 26.7; 27.9; 26.7 |
| Peak memory of the largest replica, MB | 983; 935; 956 | 938; 1,003; 956 |
| Time under `zyzzyva`; the rest is `hotstuff2` | 66%; 100%; 55% | 100%; 58%; 100% |

At 24,000 a second, all runs used `zyzzyva`. 0.6.0 was faster in two pairs, and slower in the second, in which it had the steal time. The ranges overlap, so these runs show no gain either.
As in the earlier comparison, steal time does not explain the slow first run of 0.5.0. That run was also the first on the machine, directly after the builds.

At 32,000 offered a second, p99 stayed under 1 s in two runs of 0.6.0 and in one of 0.5.0. **No run saved the whole offered rate** within that step, so none shows that the rate can be sustained.

### Feeds at 7a9927fe

Four replicas took 30,000 transfers a second for 12 s at a round trip of 20 ms, all under `leaderless`. No request was refused or stayed unanswered, and every check passed.

| Runs 1, 2 and 3 | 0.5.0 | 0.6.0 |
|---|---|---|
| The payers' p50, ms | 33.5; 33.8; 34.8 | 34.3; 36.1; 34.8 |
| The payers' p99, ms | 43.3; 43.8; 46.1 | 44.5; 48.1; 45.6 |
| The slowest feed's p99, ms | 53.8; 54.5; 56.6 | 55.0; 59.1; 56.3 |
| CPU time, µs a request and replica | 82.0; 82.0; 81.3 | 80.7; 82.9; 81.9 |
| Peak memory of the largest replica, MB | 1,625; 1,631; 1,627 | 1,628; 1,624; 1,625 |

The median latencies of 0.6.0 are 1 to 2 ms higher, and all ranges overlap. With both commits, the feed's p99 is 10.5 to 11 ms above the payers'. The larger differences of the earlier comparison did not recur.

### The gateway at 7a9927fe

Two gateways shared 8 cores beside four replicas, at a round trip of 200 ms. They took 15,000 instant pacs.008 a second for 8 s. All six runs succeeded.

| Runs 1, 2 and 3 | 0.5.0 | 0.6.0 |
|---|---|---|
| From due to the pacs.002, p50, ms | 426; 426; 426 | 426; 427; 427 |
| Its p99 | 439; 437; 439 | 443; 441; 439 |
| From due to the payee's event, p50, ms | 434; 435; 433 | **446; 443; 442** |
| Its p99 | 453; 454; 452 | **535; 477; 475** |
| CPU time of the payer's gateway, µs a message | 259; 272; 255 | **302; 295; 297** |
| CPU time of the payee's gateway, µs a message | 39; 43; 38 | **53; 51; 52** |

In each bold row, the best run of 0.6.0 is worse than the worst of 0.5.0, and this part had under 1 s of steal time in every run. The earlier comparison could not show the cost in the payer's gateway, because its ranges overlapped.
The event's p50 is 15 to 20 ms above that of the pacs.002, against 7 to 9.

## Earlier comparison: 573bb125

In this section, 0.6.0 means 573bb125. [Where the time goes](where-the-time-goes.md) analyses these runs.

### Method

Release 0.5.0 (50cf523a, rules version 5) and 573bb125 (0.6.0 before its release, rules version 6) ran alternately, three times each, as release builds. No run is left out.
Each run took about 2 minutes, for the three parts below. All processes shared one otherwise idle virtual machine with 32 AMD EPYC cores without AVX-512 IFMA. Data was on tmpfs, and delays were emulated.

The machine's host had other tenants. *Steal time* is how long the cores waited for the host during all three parts of a run, out of about 3,700 core-seconds. It was higher for 0.6.0 in each pair.

| Run | 1 | 2 | 3 |
|---|---|---|---|
| Steal time of 0.5.0, s | 7 | 31 | 203 |
| Steal time of 0.6.0, s | 112 | 66 | **652** |

### The main job

31 replicas served 40,000 terminals, which sent signed 1 KB transfers with references. The round trip was 20 ms, the policy `learned`, and the retention 10 s.
A ramp of 10 s led to 15 s at 24,000 a second, and then to 10 s at 32,000. [Where the time goes](where-the-time-goes.md#repeating-it) has the command. Every history check passed.

| Runs 1, 2 and 3 | 0.5.0 | 0.6.0 |
|---|---|---|
| **24,000 offered a second** | | |
| p50, ms | 403; 241; 799 | 354; 218; 1,458 |
| p99, ms | 1,262; 418; 1,589 | 651; 356; 3,195 |
| Saved a second | 24,443; 24,068; 23,790 | 24,189; 24,059; 22,583 |
| Refused | 0; 0; 0 | 0; 0; 385 |
| CPU time, µs a request and replica | 34.3; 32.5; 30.5 | 32.6; 32.5; 30.1 |
| Peak memory of the largest replica, MB | 848; 775; 855 | 809; 782; 900 |
| **32,000 offered a second** | | |
| p50, ms | 1,221; 709; 1,040 | 983; 672; 2,294 |
| p99, ms | 3,342; 1,688; 1,876 | 1,630; 1,204; infinite |
| Saved a second | 25,348; 28,244; 30,026 | 28,486; 29,611; 24,129 |
| Refused | 0; 0; 0 | 0; 0; 43,015 |
| CPU time, µs a request and replica | 34.9; 29.2; 26.4 | 28.8; 28.0; 28.9 |
| Peak memory of the largest replica, MB | 1,006; 975; 977 | 975; 944; 992 |

No request stayed unanswered. 0.6.0 was faster in two pairs, and much slower in the third, in which it lost a sixth of its cores' time. 0.5.0 had no run with that much steal time,
so these runs do not show whether it would have refused requests too. Steal time does not explain the slow first run of 0.5.0.

**Neither commit held 32,000 a second with p99 under 1 s.** [The earlier figure](../docs/performance.md#one-machine) for 0.5.0 came from steps of 6 s, on another instance of such a machine.

### Feeds

Four replicas took 30,000 transfers a second for 12 s at a round trip of 20 ms, and every bank followed its feed. Every request was saved, and every check passed.

```sh
wulan lab run scenarios/feeds.toml --replicas 4 --rate-scale 0.5 --retention-s 10 --output-directory /dev/shm/feeds
```

| Runs 1, 2 and 3 | 0.5.0 | 0.6.0 |
|---|---|---|
| The payers' p50, ms | 35; 34; 36 | 37; 39; 90 |
| The payers' p99, ms | 49; 47; 49 | 49; 72; 150 |
| The slowest feed's p99, ms | 61; 57; 60 | 61; 86; 168 |
| CPU time, µs a request and replica | 83; 81; 81 | 84; 83; 78 |
| Peak memory of the largest replica, MB | 1,627; 1,655; 1,627 | 1,626; 1,622; 1,624 |

The feed's p99 is 12 to 18 ms above the payers', against 10 to 12. The payers' p50 is higher in all three runs of 0.6.0, by 2 and 5 ms in the first two. These runs cannot separate that from the steal time.
In the third, the load generator lagged by 30 ms at p99, and the learner chose `zyzzyva`. All others ran under `leaderless`.

### The gateway

Two gateways shared 8 cores beside four replicas, at a round trip of 200 ms. They took 15,000 instant pacs.008 a second for 8 s.

```sh
cargo build --release --bins --example hub_load && TMPDIR=/dev/shm scripts/measure_gateway.py --duration-s 8
```

| Runs 1, 2 and 3 | 0.5.0 | 0.6.0 |
|---|---|---|
| From due to the pacs.002, p50, ms | 427; 426; 446 | 428; 431; failed |
| Its p99 | 440; 441; 1,066 | 448; 536; failed |
| From due to the payee's event, p50, ms | 438; 436; 491 | **464; 534**; failed |
| Its p99 | 459; 454; 1,277 | 551; 684; failed |
| CPU time of the payer's gateway, µs a message | 288; 268; 340 | 301; 333; failed |
| CPU time of the payee's gateway, µs a message | 45; 42; 48 | **59; 67**; failed |

The payee's gateway takes 31 and 49% more CPU time than the median of 0.5.0, and more than 0.5.0 took at a higher steal time. The event's p50 is 36 and 103 ms above that of the pacs.002, against 9 to 45.
0.6.0 checks received documents more strictly and orders the events, but no profile shows which change takes the time.

The run with the most steal time failed before it printed a latency: a message got no `ACSC`, or its HTTP request failed. The script discards the error's text, so it is not known which. That run was not repeated with 573bb125.

## Not measured

- Separate machines, real disks, other round trips, faults, and runs longer than 40 s.
- Feeds at 31 replicas, and the gateway with acceptance, returns or recalls.
- Payment files, statements, audits, archives, catch-up, and the Python package.
- A cluster with both releases, and 0.6.0 under rules version 5.
- Which changes take the gateways' additional CPU time. No profile was recorded.
- The commits after 7a9927fe.
