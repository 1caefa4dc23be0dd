# What the fixes of 0.6.0 cost

**The replicas show no cost.** At 24,000 requests a second, both commits take a median of 32.5 µs of CPU time for each request and replica. Their ranges of latency and memory overlap,
but latency varies so much between runs that only a large change would show. **The payee's gateway is slower:** it takes 59 and 67 µs a message instead of 42 to 48.
One of the three gateway runs of 0.6.0 failed, and the cause is not known.

## Method

Release 0.5.0 (50cf523a, rules version 5) and 573bb125 (0.6.0 before its release, rules version 6) ran alternately, three times each, as release builds. No run is left out.
Each run took about 2 minutes, for the three parts below. All processes shared one otherwise idle virtual machine with 32 AMD EPYC cores without AVX-512 IFMA. Data was on tmpfs, and delays were emulated.

The machine's host had other tenants. *Steal time* is how long the cores waited for the host during all three parts of a run, out of about 3,700 core-seconds. It was higher for 0.6.0 in each pair.

| Run | 1 | 2 | 3 |
|---|---|---|---|
| Steal time of 0.5.0, s | 7 | 31 | 203 |
| Steal time of 0.6.0, s | 112 | 66 | **652** |

## The main job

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

## Feeds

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

## The gateway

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

The run with the most steal time failed before it printed a latency: a message got no `ACSC`, or its HTTP request failed. The script discards the error's text, so it is not known which. That run was not repeated.

## Not measured

- Separate machines, real disks, other round trips, faults, and runs longer than 40 s.
- Feeds at 31 replicas, and the gateway with acceptance, returns or recalls.
- Payment files, statements, audits, archives, catch-up, and the Python package.
- A cluster with both releases, and 0.6.0 under rules version 5.
- The commits after 573bb125.
