# What the fixes of 0.6.0 cost

This page calls a difference a cost only if the ranges of the two commits' three runs do not overlap. The sizes of the differences are those of the medians.

**The main job shows no cost.** At 24,000 requests a second, 0.6.0 takes 32.9 µs of CPU time for each request and replica, and 0.5.0 takes 33.0. Their ranges of latency and memory overlap too,
but one slow run of 0.5.0 widens its ranges so much that only a large change would show.

**Both gateways take more CPU time.** The payer's takes 317 µs a message instead of 260 (22% more), and the payee's 53 instead of 39 (36% more).
The payee's event comes 13 ms later at p50, and about 32 ms later at p99. The ranges of the pacs.002's latency overlap.

**With feeds, p99 is slightly higher:** by 1.5 ms for the payers, and by 2.6 ms for the slowest feed.

No run of the current comparison failed. One gateway run of [the first comparison](#earlier-comparison-573bb125) did, and its cause is still not known.

## Current comparison: aa818505

Release 0.5.0 (50cf523a) and aa818505 (0.6.0 before its release) ran alternately, three times each, as release builds, with no warm-up run. No run is left out. Each run took 104 to 105 s, for three parts.
All processes shared one otherwise idle virtual machine with 32 AMD EPYC cores without AVX-512 IFMA. Data was on tmpfs, and delays were emulated.

```sh
cargo build --release --bins --example hub_load
target/release/wulan lab run /dev/shm/steps.toml --retention-s 10 --output-directory /dev/shm/steps
target/release/wulan lab run scenarios/feeds.toml --replicas 4 --rate-scale 0.5 --retention-s 10 --output-directory /dev/shm/feeds
TMPDIR=/dev/shm scripts/measure_gateway.py --duration-s 8
```

[Where the time goes](where-the-time-goes.md#repeating-it) has the command that writes `steps.toml`.

The machine's host had other tenants. *Steal time* is how long the cores waited for the host, out of about 3,300 core-seconds a run.

| Steal time in runs 1, 2 and 3, s | 0.5.0 | 0.6.0 |
|---|---|---|
| The main job | 1.8; 2.7; 2.2 | 1.1; 5.5; **20.6** |
| Feeds | 0.1; 0.1; 0.2 | 0.1; 0.3; 0.1 |
| The gateway | 0.0; 0.1; 0.1 | 0.1; 0.1; 0.1 |

### The main job at aa818505

31 replicas served 40,000 terminals, which sent signed 1 KB transfers with references. The round trip was 20 ms, the policy `learned`, and the retention 10 s. A ramp of 10 s led to the two steps below.
Every history check passed, and no request was refused or stayed unanswered.

| Runs 1, 2 and 3 | 0.5.0 | 0.6.0 |
|---|---|---|
| **24,000 offered a second, for 15 s** | | |
| p50, ms | 635; 254; 245 | 246; 257; 291 |
| p99, ms | 1,655; 475; 457 | 502; 471; 532 |
| Saved a second | 24,518; 24,078; 24,132 | 24,140; 24,118; 24,180 |
| CPU time, µs a request and replica | 34.8; 33.0; 32.9 | 32.9; 32.9; 33.0 |
| Peak memory of the largest replica, MB | 878; 788; 781 | 788; 796; 796 |
| Time under `zyzzyva`; the rest is `hotstuff2` | 86%; 100%; 100% | 100%; 100%; 100% |
| **32,000 offered a second, for 10 s** | | |
| p50, ms | 1,229; 672; 639 | 696; 782; 1,040 |
| p99, ms | 3,293; 1,180; 1,106 | 1,204; 1,278; 1,671 |
| Saved a second | 26,286; 29,968; 29,603 | 30,576; 30,100; 28,468 |
| CPU time, µs a request and replica | 33.4; 28.1; 28.5 | 27.6; 28.1; 29.8 |
| Peak memory of the largest replica, MB | 1,021; 950; 941 | 983; 993; 987 |
| Time under `zyzzyva`; the rest is `hotstuff2` | 87%; 74%; 75% | 62%; 64%; 56% |

All ranges of latency, rate, CPU time and memory overlap. At 32,000 a second, those of latency and memory overlap only because of the first run of 0.5.0: its other two runs were faster and took less memory than every run of 0.6.0.
That first run was the first on the machine, directly after the builds. It was slow in both earlier comparisons too, and steal time does not explain it. The slowest run of 0.6.0 had the most steal time.

**Neither commit held 32,000 a second.** No run saved the whole offered rate within that step, and every p99 was above 1 s. In that step, 0.6.0 spent more time under `hotstuff2` in every run.

### Feeds at aa818505

Four replicas took 30,000 transfers a second for 12 s at a round trip of 20 ms, all under `leaderless`, and every bank followed its feed. No request was refused or stayed unanswered, and every check passed.

| Runs 1, 2 and 3 | 0.5.0 | 0.6.0 |
|---|---|---|
| The payers' p50, ms | 34.3; 33.3; 34.6 | 34.6; 35.6; 35.6 |
| The payers' p99, ms | 44.8; 43.5; 45.1 | **46.1; 46.6; 46.3** |
| The slowest feed's p99, ms | 55.0; 53.5; 56.3 | **57.6; 57.9; 56.6** |
| CPU time, µs a request and replica | 83.5; 82.0; 83.4 | 83.1; 85.0; 85.2 |
| Peak memory of the largest replica, MB | 1,627.0; 1,625.4; 1,628.1 | 1,624.4; 1,624.6; 1,624.5 |

In each bold row, the best run of 0.6.0 is worse than the worst of 0.5.0, but only by 1.0 and 0.3 ms. The ranges of p50 meet at 34.6 ms, and those of CPU time overlap.

### The gateway at aa818505

Two gateways shared 8 cores beside four replicas, at a round trip of 200 ms. They took 15,000 instant pacs.008 a second for 8 s. All six runs succeeded.

| Runs 1, 2 and 3 | 0.5.0 | 0.6.0 |
|---|---|---|
| From due to the pacs.002, p50, ms | 425.7; 425.9; 427.8 | 427.2; 427.3; 428.0 |
| Its p99 | 437.6; 445.0; 443.2 | 442.1; 442.5; 442.5 |
| From due to the payee's event, p50, ms | 433.0; 432.7; 437.5 | **443.3; 453.3; 446.2** |
| Its p99 | 448.2; 458.0; 458.6 | **466.2; 518.7; 489.5** |
| CPU time of the payer's gateway, µs a message | 259; 260; 285 | **315; 326; 317** |
| CPU time of the payee's gateway, µs a message | 39; 38; 43 | **52; 55; 53** |

In each bold row, the best run of 0.6.0 is worse than the worst of 0.5.0. The event's p50 is 16 to 26 ms above that of the pacs.002, against 7 to 10.

## Earlier comparisons

Two earlier builds of 0.6.0 were compared with 0.5.0 by the same method and commands. Each comparison had another instance of such a machine, so they do not show what changed between the builds.

### Earlier comparison: 7a9927fe

No run failed, no request was refused or stayed unanswered, and every check passed. The main job had 47 s of steal time in the third run of 0.5.0, and 37 s in the second of 7a9927fe. No other part of a run had more than 2 s.

| Runs 1, 2 and 3 | 0.5.0 | 7a9927fe |
|---|---|---|
| At 24,000 a second: p99, ms | 1,606; 377; 469 | 420; 438; 363 |
| At 24,000 a second: CPU time, µs a request and replica | 35.1; 32.6; 32.3 | 32.6; 32.5; 32.4 |
| At 32,000 a second: p99, ms | 2,048; 905; 1,188 | 737; 1,376; 786 |
| At 32,000 a second: saved a second | 27,068; 30,400; 29,104 | 31,278; 29,687; 31,268 |
| Feeds: the payers' p99, ms | 43.3; 43.8; 46.1 | 44.5; 48.1; 45.6 |
| Feeds: the slowest feed's p99, ms | 53.8; 54.5; 56.6 | 55.0; 59.1; 56.3 |
| From due to the payee's event, p50, ms | 434; 435; 433 | **446; 443; 442** |
| Its p99 | 453; 454; 452 | **535; 477; 475** |
| CPU time of the payer's gateway, µs a message | 259; 272; 255 | **302; 295; 297** |
| CPU time of the payee's gateway, µs a message | 39; 43; 38 | **53; 51; 52** |

The bold rows are costs: the payer's gateway took 15% more CPU time, and the payee's 33% more. The ranges of the main job and of feeds overlapped.

### Earlier comparison: 573bb125

[Where the time goes](where-the-time-goes.md) analyses these runs. Steal time was higher for 573bb125 in each pair, and took a sixth of the 3,700 core-seconds of its third run.

| Runs 1, 2 and 3 | 0.5.0 | 573bb125 |
|---|---|---|
| Steal time of the whole run, s | 7; 31; 203 | 112; 66; 652 |
| At 24,000 a second: p99, ms | 1,262; 418; 1,589 | 651; 356; 3,195 |
| At 24,000 a second: CPU time, µs a request and replica | 34.3; 32.5; 30.5 | 32.6; 32.5; 30.1 |
| At 32,000 a second: p99, ms | 3,342; 1,688; 1,876 | 1,630; 1,204; infinite |
| At 32,000 a second: saved a second | 25,348; 28,244; 30,026 | 28,486; 29,611; 24,129 |
| From due to the payee's event, p50, ms | 438; 436; 491 | 464; 534; failed |
| CPU time of the payer's gateway, µs a message | 288; 268; 340 | 301; 333; failed |
| CPU time of the payee's gateway, µs a message | 45; 42; 48 | **59; 67**; failed |

Every history check passed, and no request stayed unanswered. The third run of 573bb125 had two failures:

- The main job refused 385 requests at 24,000 a second, and 43,015 at 32,000. No run of 0.5.0 had that much steal time, so it is not known whether it would have refused requests too.
- The gateway's part failed before it printed a latency: a message got no `ACSC`, or its HTTP request failed. The script then discarded the error's text, so it is not known which. That run was not repeated with 573bb125.

#### Feeds

The payers' p50 was 37, 39 and 90 ms with 573bb125, and 35, 34 and 36 with 0.5.0. These runs cannot separate that difference from the steal time.
In the third run of 573bb125, the load generator lagged by 30 ms at p99, and the learner chose `zyzzyva`. All others ran under `leaderless`.

## Not measured

- Separate machines, real disks, other round trips, faults, and runs longer than 40 s.
- Feeds at 31 replicas, and the gateway with acceptance, returns or recalls.
- Payment files, statements, audits, archives, catch-up, and the Python package.
- A cluster with both releases, and 0.6.0 under rules version 5.
- Which changes take the gateways' additional CPU time, or raise p99 with feeds. No profile was recorded.
- The commits after aa818505.
