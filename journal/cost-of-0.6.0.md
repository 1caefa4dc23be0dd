# What the fixes of 0.6.0 cost

This page compares 9c8da1c2 with 0.5.0. Later commits are not measured. It calls a difference a cost only if the ranges of the two commits' three runs do not overlap. The sizes of the differences are those of the medians.

**A gateway's payment with a `TxId` and no UETR takes three times as long.** At 2,000 a second and a round trip of 200 ms, its pacs.002 comes after 1,232 ms instead of 418 at p50.
**At 15,000 such payments a second, all three runs of 0.6.0 failed,** and all three of 0.5.0 succeeded. Their error was not kept. Later, on a busy machine, b88807f1 refused payments as `overload`, with status 429, in one run at 15,000 a second and in all four at 5,000.
With UETRs at 5,000, one run there succeeded and one exceeded a timeout of 60 s. Why the gateway counts as overloaded was not traced.

**With a UETR, both gateways take more CPU time.** The payer's takes 297 µs a message instead of 282 (5% more), and the payee's 50 instead of 44 (14% more).
The payee's event comes 3 ms later at p50, and the pacs.002 no later.

**The main job and feeds show no cost.** At 24,000 requests a second, 0.6.0 takes 32.7 µs of CPU time for each request and replica, and 0.5.0 takes 32.5. Their ranges of latency overlap too,
but those of the main job are so wide that only a large change would show.

## Current comparison: 9c8da1c2

Release 0.5.0 (50cf523a) and 9c8da1c2 (0.6.0 before its release) ran alternately, three times each, as release builds, with no warm-up run. No run is left out. Each run took 151 to 154 s, for five parts.
All processes shared one otherwise idle virtual machine with 32 AMD EPYC cores without AVX-512 IFMA. Data was on tmpfs, and delays were emulated.

```sh
# A copy of the load generator that sends a TxId of 32 hexadecimal digits instead of a UETR.
cp -r crates/gateway/examples/hub_load crates/gateway/examples/hub_txid
sed -i 's|<UETR>{uetr}</UETR>|<TxId>{uetr}</TxId>|; s|{}-{}-4{}-8{}-{}|{}{}4{}8{}{}|' crates/gateway/examples/hub_txid/main.rs
sed 's|examples/hub_load|examples/hub_txid|' scripts/measure_gateway.py > scripts/measure_txid.py

cargo build --release --bins --example hub_load --example hub_txid
export TMPDIR=/dev/shm
target/release/wulan lab run /dev/shm/steps.toml --retention-s 10 --output-directory /dev/shm/steps
target/release/wulan lab run scenarios/feeds.toml --replicas 4 --rate-scale 0.5 --retention-s 10 --output-directory /dev/shm/feeds
python3 scripts/measure_gateway.py --duration-s 8
python3 scripts/measure_txid.py --duration-s 8 --rate 2000
python3 scripts/measure_txid.py --duration-s 8
```

[Where the time goes](where-the-time-goes.md#repeating-it) has the command that writes `steps.toml`.

The machine's host had other tenants. *Steal time* is how long the cores waited for the host, out of about 1,900 core-seconds for the main job, and 700 to 800 for each other part.

| Steal time in runs 1, 2 and 3, s | 0.5.0 | 0.6.0 |
|---|---|---|
| The main job | **20.5; 42.6**; 3.0 | **158.6**; 0.5; 1.1 |
| Feeds | 0.1; 0.8; 0.1 | 0.1; 0.1; 0.1 |
| The gateway with a UETR | 0.1; 0.1; 0.1 | 0.1; 0.0; 0.1 |
| With a `TxId`, 2,000 a second | 0.1; 0.0; 0.0 | 0.0; 0.0; 0.0 |
| With a `TxId`, 15,000 a second | 3.4; 0.1; 0.1 | 0.1; 0.1; 0.1 |

### The main job at 9c8da1c2

31 replicas served 40,000 terminals, which sent signed 1 KB transfers with references. The round trip was 20 ms, the policy `learned`, and the retention 10 s. A ramp of 10 s led to the two steps below.
Every history check passed, and no request was refused or stayed unanswered.

| Runs 1, 2 and 3 | 0.5.0 | 0.6.0 |
|---|---|---|
| **24,000 offered a second, for 15 s** | | |
| p50, ms | 623; 252; 220 | 330; 211; 226 |
| p99, ms | 1,212; 430; 381 | 746; 408; 430 |
| Saved a second | 24,508; 24,095; 24,195 | 24,106; 24,135; 24,174 |
| CPU time, µs a request and replica | 34.2; 32.5; 32.5 | 32.8; 32.5; 32.7 |
| Peak memory of the largest replica, MB | 849; 813; 771 | 775; 787; 779 |
| Time under `zyzzyva`; the rest is `hotstuff2` | 70%; 100%; 100% | 100%; 100%; 100% |
| **32,000 offered a second, for 10 s** | | |
| p50, ms | 1,655; 893; 606 | 1,032; 444; 655 |
| p99, ms | 4,489; 1,565; 991 | 1,737; 807; 1,180 |
| Saved a second | 24,513; 28,893; 29,897 | 28,732; 31,380; 30,026 |
| CPU time, µs a request and replica | 35.7; 28.6; 27.8 | 28.7; 26.7; 28.0 |
| Peak memory of the largest replica, MB | 1,174; 997; 953 | 981; 951; 989 |
| Time under `zyzzyva`; the rest is `hotstuff2` | 100%; 80%; 65% | 59%; 100%; 62% |

All ranges of latency, rate, CPU time and memory overlap. The first run of 0.5.0 was the first on the machine, directly after the builds, and was slow in all earlier comparisons too. The slowest run of 0.6.0 had the most steal time.

**Neither commit held 32,000 a second.** No run saved the whole offered rate within that step, and only one run of each had a p99 under 1 s.

### Feeds at 9c8da1c2

Four replicas took 30,000 transfers a second for 12 s at a round trip of 20 ms, all under `leaderless`, and every bank followed its feed. No request was refused or stayed unanswered, and every check passed.

| Runs 1, 2 and 3 | 0.5.0 | 0.6.0 |
|---|---|---|
| The payers' p50, ms | 33.5; 36.9; 33.8 | 35.3; 34.6; 34.0 |
| The payers' p99, ms | 43.8; 49.9; 43.8 | 47.1; 45.3; 45.1 |
| The slowest feed's p99, ms | 54.5; 62.0; 55.3 | 58.1; 56.6; 55.3 |
| CPU time, µs a request and replica | 82.4; 85.4; 82.0 | 82.4; 82.4; 81.9 |
| Peak memory of the largest replica, MB | 1,655; 1,653; 1,654 | 1,625; 1,625; 1,626 |

The ranges of latency and CPU time overlap. For the payers, that is only because of the second run of 0.5.0, which had the most steal time. So these runs do not rule out the 1.5 ms at p99 that aa818505 showed.

### The gateway with a UETR at 9c8da1c2

Two gateways shared 8 cores beside four replicas, at a round trip of 200 ms. They took 15,000 instant pacs.008 a second for 8 s. All six runs succeeded.

| Runs 1, 2 and 3 | 0.5.0 | 0.6.0 |
|---|---|---|
| From due to the pacs.002, p50, ms | 428.0; 427.0; 427.4 | 427.0; 426.1; 426.4 |
| Its p99 | 468.3; 439.5; 441.6 | 442.9; 440.5; 442.0 |
| From due to the payee's event, p50, ms | 437.4; 439.0; 437.9 | **445.5; 439.3; 441.0** |
| Its p99 | 486.2; 459.3; 459.4 | 486.1; 466.0; 466.3 |
| CPU time of the payer's gateway, µs a message | 282; 289; 279 | **303; 292; 297** |
| CPU time of the payee's gateway, µs a message | 43; 46; 44 | **52; 49; 50** |

In each bold row, the best run of 0.6.0 is worse than the worst of 0.5.0, but only by 0.3 ms or 3 µs. The gateways of 0.5.0 took more CPU time here than in the last two comparisons, so the smaller percentages do not show an improvement.

### The gateway with a TxId at 9c8da1c2

The setup is the same, but each payment has a `TxId` without spaces, and no UETR. Before it pays, 0.6.0 waits for an ordered read, and then looks up the id's other spellings at that height.

| Runs 1, 2 and 3 | 0.5.0 | 0.6.0 |
|---|---|---|
| **2,000 a second** | | |
| From due to the pacs.002, p50, ms | 418; 418; 417 | **1,204; 1,232; 1,255** |
| Its p99 | 432; 432; 431 | **1,395; 1,445; 1,510** |
| From due to the payee's event, p50, ms | 418; 419; 417 | **1,214; 1,239; 1,266** |
| Its p99 | 433; 433; 432 | **1,417; 1,456; 1,512** |
| CPU time of the payer's gateway, µs a message | 357; 326; 326 | **419; 362; 384** |
| CPU time of the payee's gateway, µs a message | 77; 75; 71 | 66; 54; 57 |
| **15,000 a second** | | **All failed** |
| From due to the pacs.002, p50, ms | 429; 427; 427 | |
| Its p99 | 466; 440; 440 | |
| From due to the payee's event, p50, ms | 445; 436; 437 | |
| Its p99 | 514; 455; 455 | |
| CPU time of the payer's gateway, µs a message | 307; 272; 280 | |
| CPU time of the payee's gateway, µs a message | 49; 42; 44 | |

At 2,000 a second, the additional 815 ms are about four round trips. The lab's terminals, which use no gateway, had a p50 of 420 to 422 ms in the same runs.

At 15,000 a second, the load generator ended with an error before it printed a latency: a message got no `ACSC`, or its connection or HTTP request failed. Only the end of the backtrace was kept, so it is not known which.
The generator needs a connection for each payment in flight, so the limit may be its own or the gateway's. Steal time does not explain the failures.

## Earlier comparisons

Three earlier builds of 0.6.0 were compared with 0.5.0 by the same method, without the two parts with a `TxId`. Each comparison had another instance of such a machine, so they do not show what changed between the builds.

### Earlier comparison: aa818505

No run failed, no request was refused or stayed unanswered, and every check passed. The main job had 21 s of steal time in the third run of aa818505. No other part of a run had more than 6 s.

| Runs 1, 2 and 3 | 0.5.0 | aa818505 |
|---|---|---|
| At 24,000 a second: p99, ms | 1,655; 475; 457 | 502; 471; 532 |
| At 24,000 a second: CPU time, µs a request and replica | 34.8; 33.0; 32.9 | 32.9; 32.9; 33.0 |
| At 32,000 a second: p99, ms | 3,293; 1,180; 1,106 | 1,204; 1,278; 1,671 |
| At 32,000 a second: saved a second | 26,286; 29,968; 29,603 | 30,576; 30,100; 28,468 |
| Feeds: the payers' p99, ms | 44.8; 43.5; 45.1 | **46.1; 46.6; 46.3** |
| Feeds: the slowest feed's p99, ms | 55.0; 53.5; 56.3 | **57.6; 57.9; 56.6** |
| From due to the payee's event, p50, ms | 433; 433; 438 | **443; 453; 446** |
| Its p99 | 448; 458; 459 | **466; 519; 490** |
| CPU time of the payer's gateway, µs a message | 259; 260; 285 | **315; 326; 317** |
| CPU time of the payee's gateway, µs a message | 39; 38; 43 | **52; 55; 53** |

The bold rows are costs: the payer's gateway took 22% more CPU time, and the payee's 36% more. The ranges of the main job overlapped.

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
- Feeds at 31 replicas, and the gateway with acceptance, returns, recalls or enquiries.
- Payments with a `TxId` at any other rate, so their highest rate is not known, and a `TxId` with spaces.
- Payment files, statements, audits, archives, catch-up, and the Python package.
- A cluster with both releases, and 0.6.0 under rules version 5.
- Which changes take the gateways' additional CPU time, and how the additional latency of a `TxId` divides. No profile was recorded.
- The commits after 9c8da1c2.
