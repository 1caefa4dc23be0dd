# Calibrating the simulated hosts

**Problem.** With `standard-frames.toml`, `swings.toml` had a p99 of 90 ms at a round trip of 5 ms, against 134 on hosts. The stage traces showed what was
missing: terminals had no delay, and on hosts every hop and verification takes four to five times as long at 150,000/s as at 60,000.

**Change.** One scheduling delay for each host applies to both ends of a message, to terminals and to verifiers. It grows as 1 / (1 - utilisation of the interface).
A first Weibull shape of 2/3 gave 171 ms at 5 ms, so it is 0.8. The real `RateController` runs on a fluid model of each egress. The controllers of single links do not.

p99 in ms, simulated / on hosts, with one run each at `--rate-scale 0.02 --terminals 800`:

| `swings.toml` at 6792ebb | 5 ms | 50 ms | Jump | 200 ms | Jump with loss | 200 ms with loss | Back to 5 ms |
|---|---|---|---|---|---|---|---|
| `learned` | 122 / 161 | 228 / 249 | 606 / 705 | 520 / 680 | 791 / 901 | 614 / 680 | 109 / 151 |

| `trading-day.toml` at f40dc25, not tuned on | `fixed:zyzzyva:auto` | `fixed:leaderless:auto` |
|---|---|---|
| `night` | 205 / 156 | 194 / 171 |
| `opening` | 103 / 146 | 104 / 201 |
| `morning` | 107 / 161 | 108 / 178 |
| `rerouted` | 684 / 709 | 520 / 1,073 |
| `lossy` | 426 / 447 | 385 / 684 |
| `slow_member` | 295 / 350 | 257 / 354 |
| `narrow_links` | 228 / 238 | 279 / 237 |
| `afternoon` | 221 / 297 | 203 / 291 |
| `market_close` | 404 / 1,012 | 573 / 2,966 |
| `evening` | 215 / 242 | 214 / 393 |

**The simulator is not yet within 25%, and it ranks `leaderless` too high.** Its hosts are all alike, while a few real ones lose a core for minutes, and a round
waits for the slowest lane. That is the likely cause, and the next thing to model. It also has no [page faults](memory-reserve.md).

## Ten failures at market close (0.7.0)

**Problem.** On 31 hosts, 0.6.0 refused a fifth of the peak once ten members were killed. The simulator hid that. It charged the core thread 2 µs for a transfer and
2 µs for a message, its hosts were all alike, and a poll's votes left before its blocks had executed.

**Change.** Each thread has a clock. A thread waits for a core in proportion to the machine's utilisation, the replica gets the scheduler statistics that steer its tick, and
an iteration's outputs leave at its end. The core thread pays separately for events, sent messages, requests in batches, admissions and executions.
The default machine has none of this, so sampled seeds and stored plans kept their timing.

```sh
wulan lab simulate scenarios/short-close.toml --hardware scenarios/hardware/reference-hosts.toml --rate-scale 0.02 --terminals 800
```

The runs used e70e6886, whose data path is that of 0.6.0, with the change of a4c99991. To save memory, a local edit ended them with the last phase, so the return's answers and the final check are incomplete.
The first and last columns come from the same workload in phases of 2 s and 8 s. Each cell is **simulated / on hosts**, from one run each, with rates multiplied by 50.

| | 60,000/s, 5 ms | 150,000/s, 50 ms | Ten killed | They return (first 8 s / 40 s) | 250,000/s |
|---|---|---|---|---|---|
| Saved a second | 61,600 / 60,011 | 149,800 / 149,507 | **97,000 / 110,579** | 96,200 / 149,926 | 230,100 / 198,943 |
| Refused | 0 / 0 | 0 / 0 | **22% / 21%** | at least 41% / 3% | 0 / 18% |
| p50, ms | 97 / 73 | **408 / 399** | 5,407 / 2,998 | not answered / 631 | 1,122 / 1,516 |
| p99, ms | 161 / 143 | **791 / 815** | infinite / infinite | infinite / infinite | 4,391 / infinite |
| The last bank's p99 | 336 / 399 | 1,131 / 893 | infinite / infinite | infinite / infinite | 5,472 / infinite |
| Mean to admission | 7 / 9 | 27 / 25 | 760 / 587 | | 102 / 382 |
| Forward, seal and sync | 13 / 12 | 45 / 45 | 1,485 / 817 | | 126 / 274 |
| To the leader, and its proposal | 26 / 18 | 101 / 109 | 1,139 / 497 | | 461 / 458 |
| To the voter, and its vote | 12 / 11 | 85 / 94 | 63 / 121 | | 133 / 155 |
| Commit | 28 / 20 | 109 / 113 | 879 / 687 | | 204 / 321 |
| Execution to the terminal | 13 / 7 | 56 / 41 | 295 / 150 | | 162 / 121 |
| Core thread: running | 0.55 / 0.60 | 0.55 / 0.61 | 0.35 / 0.49 | 0.42 / 0.57 | 0.64 / 0.65 |
| Core thread: runnable | 0.23 / 0.21 | 0.23 / 0.28 | 0.13 / 0.24 | 0.15 / 0.30 | 0.29 / 0.31 |
| Signatures, cores | 0.64 / 0.67 | 0.49 / 0.60 | 0.44 / 0.57 | 0.36 / 0.61 | 0.67 / 0.59 |
| Links, cores | 0.80 / 0.69 | 0.90 / 0.98 | 0.49 / 0.80 | 0.60 / 0.91 | 1.09 / 0.95 |

The costs were fitted to the first three columns. That of 250,000/s is the only one that was not, and the ten liars were not simulated.

**The overload is on an edge, and one host sets it.** These are all full runs of the phase, by the slowest host's cost of an execution:

| That cost; the others', µs | Other differences | Peak, ms | Ten killed: saved a second | Refused | p50, ms |
|---|---|---|---|---|---|
| 3.5; 1.2 | No pausing hosts, 13 µs an event | 432 / 627 | 117,300 | 13% | 2,671 |
| 3.9; 1.1 | No pausing hosts | 418 / 569 | 107,600 | 16% | 4,145 |
| 3.7; 1.1 | | 426 / 803 | 126,300 | 4% | 3,113 |
| **4.1; 1.1** | The stored file | 408 / 791 | 97,000 | 22% | 5,407 |

No run matched both the rate and the refusals. Terminals hold a request back for up to 8 s, so the simulated refusals start later than the hosts' did, and spill into the return.
Only the first row ran to the end. Its check passed, and its members voted again after about 13 s, against 10 to 64 s on hosts.

**Wrong guess: one cost for each transfer.** With 2.2 to 2.8 µs for an execution on every host, the peak had a p50 of 565 to 746 ms although the thread was idle for a quarter of the time.
Long polls enlarge blocks, which lengthen the polls. And ten failures still cost only about a tenth of the rate. The hosts' thread is as busy at 60,000/s as at 150,000/s, so much of its time belongs to messages, which
get fewer as blocks grow. What fits is cheap execution on most hosts, and one slow host that only a bare quorum needs.

**Remaining.** The division among the five costs is fitted, not profiled, and it decides how much an executor thread seems to gain. Fit it again from the running and runnable times of the next run on hosts.
The executions' 1.1 µs is below the 1.9 to 2.4 that the ledger alone has taken on a busy machine. The log and the client port have no clock, and the lab does not report stolen time.
